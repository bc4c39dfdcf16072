# A call carries its role

## The problem

[Roles](roles-are-named-keys.md#a-key-for-each-service) began as a key for each address. Addresses pass between services, so [members were shown the wrong key](../bugs/fixed/bug-a-member-was-shown-the-wrong-key.md), and streams lost theirs.

## The options

Only the last was built.

| Option | Fault |
|---|---|
| Mend the table of addresses alone | Two services learn of a move at different times, so both list the address for a while. One's calls then show the other's key, and succeed at the other's server |
| Let a departed member keep its role for good | A server that gets its address could never be called with the first key |
| A role for each call, and no table | Programs call a member by its address, as after `Call::peer`, and `Endpoint::call_as` takes addresses |
| **A role for each call, and the table for calls that have none** | Two mechanisms |

The earlier decision feared that a call would carry a name, and that a peer's window, path and suspicion go by address. A role is a small number, and the caller's table of peers takes it as part of its key.
Each role so has a window and a path of its own. An answer in any role still ends the suspicion of the address.
