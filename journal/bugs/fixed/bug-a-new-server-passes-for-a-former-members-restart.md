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
| Refuse for a minute from the unlisting | Built first. A service whose source lists nobody goes on calling its last members in its role, and after the minute an independent review saw one called with the first key by another name. That breaks P183, which bcfcbf23 kept there |
| Let `Endpoint::call_as` take names | A generic item breaks programs that leave its type to inference, and a service of one name does the same job |
| **Refuse for as long as the address has the role** | Chosen |

## Fix

From when a member is unlisted until a minute after its service has let it go, a call by a name that has no role and leads to the member's address ends "not executed" (`roles/claims.rs`). A hedged call goes to its other peer.
The presumed roles, the members' other names and the fallback after a REJECT are gone.

## Test

`crates/lanebreak/tests/services/former_members.rs`. It replaces the tests of the guesses.

## Cost

Such calls fail meanwhile, unless the program gives the name a role by a service that lists it.
Afterwards the name is shown the first key, like any name without a role. A service that lists nobody never lets go, and so [blocks its hosts' names](../open/bug-a-service-that-lists-nobody-blocks-its-hosts-names.md).
