# A suspect that returns behind a cut path is refused for seconds

Found as: known-7, audit-4

## How it showed

One swarm seed with paths in 10,000 to 30,000 fails so. On real processes with one path in eight dead, 61 to 102 calls failed fast 1 to 3.7 s after the server was back.

## Cause

A suspect is probed every 400 ms, and every other probe goes by the old path. So one new path is tried in 800 ms.

## Fix

Up to ten watched peers are each probed every 100 ms, and more share those probes (rule F2). Only one try in four goes back to the old path, however long the silence (P2).
Two tests pinned the old policy, and were replaced. The limit of 26 probes in 10 s is now 101, however many calls fail, and 200 suspects get no more than ten do.
The test of the order of paths now also demands every path in any ten tries.

## Test

`lab/sim/tests/sim/swarm.rs`: `a_suspect_that_returns_behind_a_cut_path_is_served_within_a_second`.

    cargo test -p lanebreak-sim --test sim a_suspect_that_returns_behind_a_cut_path_is_served_within_a_second

`crates/proto/src/tests/failover.rs`: `a_suspect_that_returns_is_served_within_a_second_whichever_path_is_dead`.

    cargo test -p lanebreak-proto --lib failover

## Cost

A lone dead host gets ten probes a second from each caller, where it got 2.5. One dead path delays no return beyond a second, however many peers are watched. Two or more can, which is [an open bug](../open/bug-one-of-many-suspects-returns-late.md).

## Review

An independent review read the change and ran the first reproduction again, which holds. It checked both replaced tests. The first keeps its load and still bounds the packets however many calls fail, and the promised second has a test beside it.
The second still pins the order, and demands more.
