# A service without a role took that of another which still listed the address

Found as: an independent review, pools-4. It is the rest of operator-3

## How it showed

`dns:weights` had a role, and lost its last server, so it kept its last known member. A new member of `dns:kv`, which used the first key, got that address. All calls to it ended `KeyMismatch`.
A server that held both keys would have run them in the wrong role. Plain names had the same fault.

## Cause

A call with no role of its own took that of its address, and services wrote their members' addresses into that table.

## Fix

A call through a service or by a name now always carries its role, which may be "the first key". A service's claim on an address never counts for another service. For a plain name it [counts only while the service's source lists somebody](bug-another-name-of-a-member-was-shown-the-first-key.md).
So that a writer can still call the names which `members_for` gives, a service also claims its members' names. Streams, transfers and a service's probes follow the same rule.

A role that the application gave to an address itself still holds for any name or roleless service that leads there. It is the only way to give a plain name a role, and P183 promises it.

An earlier plan was to drop a claim once its address had another process. That would have needed a lookup before each handshake, and left two services of one server with each other's keys.

## Test

`a_service_without_a_role_shows_the_first_key_...` and those after it, in `crates/lanebreak/tests/services/roles.rs`.

## Cost

A program that has two services of the same servers must give each its role.
