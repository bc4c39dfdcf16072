# A service's member was shown another role's key

Found as: an independent review, operator-2, operator-3 and operator-10, and its leads on a Python service that is collected and on pullers that call each other

## How it showed

- A member that was off the list during `call_as` was called with the first key when it returned, and ran what only `admin` may (operator-2).
- An address passed from `kv` to `weights`. At `kv`'s next change, half of the calls to `weights` ended `KeyMismatch` (operator-3).
- A stream broke 60 s after its member had left the list (operator-10).
- A folder's pullers called each other with their first key. In Python, a service's addresses lost their role when the service was collected.

## Cause

A role hung on an address. A service kept one guard for all of its addresses, past ones too, and made it anew only when their number changed. The newest guard won.

## Fix

A call through a service carries the service's role, and sessions go by address and role. A stream or a transfer keeps the role in which it began, for all that it calls.
See [the decision](../../decisions/a-call-carries-its-role.md).

The table of addresses remains for calls by address. Each claim in it keeps its rank, and one for a member that has left outranks no other. A Python endpoint keeps the services that it has given a role.

## Test

These failed before the fix: the four tests of `crates/lanebreak/tests/services/roles.rs`, `crates/stream/tests/streams/roles.rs`, `a_puller_calls_its_peers_in_the_role_in_which_it_calls_its_source`,
and Python's `test_a_service_that_only_the_endpoint_keeps_does_not_lose_its_role`.

## Cost

A session for each role in which an address is called. A guard for a member's address no longer changes the role of calls through a service that has one.
