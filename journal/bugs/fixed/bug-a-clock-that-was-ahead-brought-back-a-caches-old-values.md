# A clock that was ahead brought back replaced, deleted and cleared values

Found as: an independent review of the new design, cache-3 and cache-14. No release had this

## How it showed

A's wall clock was a minute ahead. The list went {A, B}, {B}, {A, B}, and B restarted without its file before the middle step. A's old values came back, of both kinds.

## Cause

Dates were taken for time in two places. B's memory was the difference of two dates, so it grew by a minute when B heard A's. And B began a lineage by its own wall clock, so its facts seemed older than A's values.
A successor with a file had the same fault: its clock stood still from its predecessor's last date until it started.

## Fix

When a server's clock jumps, the dates of its own past move with it, so a jump adds nothing to its memory. A client moves up the facts that not every view has, by as much as their servers were behind.
The lag is measured against the servers that answer. Measured against the client's own clock, it made a client that may only read miss, which the model found.
The first fix did that only where lineages joined. It missed a server that was cut off while the others jumped, and a lineage that had caught up before the join (cache-14).
The file holds the date of the host's boot, so a successor's clock has run on.

## Test

`a_clock_that_is_ahead_brings_back_no_value_that_a_new_lineage_has_changed`, `a_clock_that_jumps_gives_a_witness_no_longer_memory` and `a_successor_keeps_the_time_of_a_cache_that_is_ahead` in `crates/cache/src/ownership/model_tests/successors.rs`. Two more there begin with `a_clear_holds_though`. The model's random walks now also run with clocks up to 100 s apart.

## Cost

Nothing while clocks agree. Otherwise [a fact can void values that are later than it](../open/bug-a-clock-that-is-ahead-can-empty-a-caches-new-server.md), by as much as the clocks differed. [One kind of history is still open](../open/bug-a-clock-that-is-behind-can-let-removed-cache-values-return.md). [The decision](../../decisions/a-caches-past-is-dated-facts.md#clocks) says how exact the correction is.
