# By a name that its service does not list, a former member's successor can be shown the wrong key

Found as: an independent review, what is left of threads-4 and second-3

Kind: Security holes

Users see: If a service with a role lists nobody, and within a minute another server that also holds the role's key takes a member's address and host name, calls by that name keep the role. The other way round, a former member that restarts is shown the first key by a name that was never called. By reading, so is one by any unlisted name, if an outsider on the path forges its rejection of the role's key.

## Cause

A caller gets the same answers from a member that has restarted and from a new server that holds the same keys. It goes by the name (`roles/claims.rs`).

## What was tried

[Always keeping the role, and never](../fixed/bug-a-departed-member-is-shown-the-first-key-by-another-name.md). Each is wrong more often.
A server that holds only its own service's key is never affected.

## Test

An expected failure. Outside the mark, a server that lacks the role's key is called with the first.

    cargo test -p lanebreak --test services by_a_name_that_the_member_had
