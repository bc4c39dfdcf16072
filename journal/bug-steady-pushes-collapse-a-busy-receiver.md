# The built-in `starve` collapses on real processes

Found as: pages-4

Status: mended

## How it showed

`lanebreak lab starve` is at the edge of what the lab's switch carries. Up to 11% of its calls failed, and 50 to 82% with tuned hosts,
where TCP failed none. Simulated, with one core for each host, 14,114 of 27,000 failed.

## Cause

Once messages waited, each got a fairness grant every 47 ms, and the cap grew to many times the port. Both are more work for whatever is
behind already, so that it fell further behind.

## Fix

Those of [the backlog of pages](bug-a-backlog-of-pages-feeds-itself.md) and [the overflowing port](bug-grants-overflow-the-port.md). The
simulated run fails no call. On four real cores, the same load at 3 Gbit/s failed 1,162 of 8,311 calls before, and none since.

## Test

`lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim a_receiver_that_falls_behind`

## Cost

As for those two.
