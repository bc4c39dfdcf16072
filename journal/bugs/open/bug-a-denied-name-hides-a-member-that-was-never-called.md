# A denied name hides a live member that was never called

Found as: an independent review, pools-8

Kind: Restarts, failover and the rest

Users see: While the resolver says that a member's name or a `dns:` name does not exist, calls to a live member that the service has never called end *not executed*.

## How it showed

A list of names had resolved. DNS then said NXDOMAIN, as for pods that are not ready. Every call by `any()` ended `Unresolved`. Members that had been called once went on working.

## Cause

It is the price of [not calling a stranger at a deleted name's address](../fixed/bug-a-call-followed-its-address-to-another-server.md). A caller sees the same in both cases: an old answer, a denial, and a process that it has never met.

## What was tried

`dns:` at first called such a process. The audit's scene `pools` then had 128 of 9,967 calls run on the wrong server, which is worse.
A cure would meet every member while its name resolves, but a service has no endpoint until it is called.

## Test

An expected failure in `crates/lanebreak/tests/services/lookups.rs`: `a_live_member_that_was_never_called_outlasts_a_denial_of_its_name`.
