# A service without a role takes that of another which still lists the address

Found as: an independent review, pools-4

Kind: Security holes

Users see: A service that has no `call_as` shows another service's key to an address that both list. If the other was scaled to zero, and so keeps its last members, those calls end `KeyMismatch`.

## How it showed

`dns:weights` had a role, and lost its last server. A new member of `dns:kv`, which used the first key, got that address. All calls to it failed.

## Cause

A call that has no role of its own takes that of its address.

## What was tried

To call such a service with the first key was weighed, and not built. A program with two services of the same servers, and a role for one, would then call them with its first key, against P183.
The cure is to drop a claim once its address has another process, and there was no time to build that.

## Test

An expected failure in `crates/lanebreak/tests/services/roles.rs`: `a_service_without_a_role_shows_the_first_key_though_another_still_lists_its_member`.
