# A server at a late or translated address needed a quick resolver

Found as: an independent review, second-2. The fix of tenants-1 had made it

## How it showed

A healthy server was reached at an alias, or at an address that its host got after it had started. With a resolver that took 1.1 s, every new client's first call ended `Expired`.
With one that failed, a service could not make its first call to that member (P164).

## Cause

Such a server stated a tenure of zero for good, so only a lookup after its welcome could speak for it. A first call then took two lookups in turn.

## Fix

A call that has itself waited for the lookup needs only the server's age, which its clock shows. And a server [follows its host's addresses](bug-a-floating-address-led-to-a-stranger.md), so a late one has a tenure too.
An alias under a resolver that fails [is still open](../open/bug-a-failing-resolver-shuts-out-a-server-that-may-be-new.md).

## Test

`a_first_call_to_an_alias_takes_one_lookup` and `a_server_in_use_outlives_the_resolver_though_its_address_came_late`, in `crates/lanebreak/tests/services/floating_addresses.rs`.

## Cost

If an address floats during the very lookup that a first call waits for, that call reaches the new holder, as a TCP connection would.
