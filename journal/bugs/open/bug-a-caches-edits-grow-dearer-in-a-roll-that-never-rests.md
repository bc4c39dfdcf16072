# A cache's edits grow dearer in a roll that never rests

Found as: an independent review of the new design, cache-12

Kind: Restarts, failover and the rest

Users see: If a cache's service is edited again and again with under 1.5 seconds between edits, each heartbeat grows with the number of edits so far. Replacing every server that way costs a client traffic in the square of their number. It ends as soon as the list rests for two seconds.

## How it showed

The servers of a service were replaced one by one, at new addresses, two a second. Each server's every answer listed all the seats that had changed so far. That breaks [property 4](../../decisions/a-caches-past-is-dated-facts.md#the-problem).

## Cause

A server lists the seats that have changed since a client last had the same list for a handover, so that only those seats' keys wait for their first store. In such a roll no client has.

## What was tried

Neither cure was built. A low bound on the list would make every ordinary store wait until the roll rests, which is worse.
A client could vouch for each seat that its list has left alone for a handover. But it cannot see a list that came and went between two of its looks, and the present rule covers that.

## Test

`the_last_edit_of_a_roll_that_never_rests_costs_no_more_than_the_first` in `crates/cache/src/ownership/model_tests/scale.rs`, which counts bytes.
