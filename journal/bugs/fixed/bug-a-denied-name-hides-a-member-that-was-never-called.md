# A denied name hid a live member that was never called

Found as: an independent review, pools-8

## How it showed

A list of names had resolved. DNS then said NXDOMAIN, as for pods that are not ready. Every call by `any()` ended `Unresolved`. Members that had been called once went on working.

## Cause

It was the price of [not calling a stranger at a deleted name's address](bug-a-call-followed-its-address-to-another-server.md). A caller saw the same in both cases: an old answer, a denial, and a process that it had never met.

## Fix

A server [says how long it has had its address](bug-a-failing-resolver-lets-a-stranger-be-called.md), which tells the two apart.

`dns:` had at first called any such process, and the audit's scene `pools` then had 128 of 9,967 calls run on the wrong server. To meet every member while its name resolves was no option, since a service has no endpoint until it is called.

## Test

`a_live_member_that_was_never_called_outlasts_a_denial_of_its_name` in `crates/lanebreak/tests/services/lookups.rs`.

## Cost

None.
