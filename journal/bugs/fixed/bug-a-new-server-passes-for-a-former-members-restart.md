# By a name that its service did not list, a former member's successor could be shown the wrong key

Found as: an independent review

## How it showed

A service with a role listed nobody. Within a minute another server, which also held the role's key, took a member's address and host name, and calls by that name kept the role.
The other way round, a former member that had restarted was shown the caller's first key by a name that had never been called. By reading, so was any former member whose rejection of the role's key was forged.

## Cause

A caller gets the same answers from a member that has restarted and from a new server with the same keys. It guessed, by the names that the member had, by the server's age, and by a REJECT, which is not authenticated.

## Options

| Design | Fault |
|---|---|
| Always keep the role, or never | [Each is wrong more often](bug-a-departed-member-is-shown-the-first-key-by-another-name.md) |
| Guess better | The two cases look the same, so every rule is wrong for one |
| Refuse for as long as the service keeps its last members | A service that is scaled to zero would [block its hosts' names for good](bug-a-hosts-name-kept-the-role-of-a-service-that-had-gone.md) |
| Let `Endpoint::call_as` take names | A generic item breaks programs that leave its type to inference, and a service of one name does the same job |
| **Refuse for a minute** | Chosen |

## Fix

For a minute after a member was unlisted, a call by a name that has no role and leads to the member's address ends "not executed" (`roles/claims.rs`). A hedged call goes to its other peer.
The presumed roles, the members' other names and the fallback after a REJECT are gone.

## Test

`crates/lanebreak/tests/services/former_members.rs`. It replaces the tests of the guesses.

## Cost

Such calls fail for that minute, unless the program gives the name a role by a service that lists it.
After the minute the name is shown the first key, like any name without a role. That includes a member that still runs while its source has listed nobody for longer.
