# A member of a service with a role was shown the first key, if it was called by its pod's name

Found as: an independent review, tenants-5. [The fix of pools-4](bug-a-service-without-a-role-takes-anothers.md) had made it

## How it showed

`dns:kv.test` had the role `kv`. A call to `kv-0.kv.test` ran as `admin`, against P183.

## Cause

A plain name took a service's role only if the service spelled it alike.

## Fix

It also takes that of a service which lists its address, unless that service's source lists nobody. That is how one that was scaled to zero kept its claim in pools-4.

## Test

In `crates/lanebreak/tests/services/roles.rs`: `a_name_has_the_role_of_a_service_that_lists_it_or_else_of_one_that_lists_its_address`, and `a_name_does_not_take_the_role_of_a_service_that_has_been_scaled_to_zero`.

## Cost

Until a service has heard that a member left, a plain name that leads to the same address has its role.
