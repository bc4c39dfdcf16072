# A member stalled a server for seconds with 3 MB of cancellations

Found as: proto-1

## How it showed

It cancelled two runs of numbers, and then those between. One packet took 0.4 s, and other callers' calls ran into their deadlines.

## Cause

A session's calls were a sorted deque, into whose middle a caller could insert. And each sweep, which a caller can ask for every 20 ms, went through all of them.

## Fix

They are now in two B-trees, by number and by deadline (`express/server/calls.rs`). A frame or a sweep costs a logarithm for each entry that it adds or removes.

## Test

`crates/proto/src/tests/bounds.rs`: `a_packet_costs_about_the_same_however_many_calls_lie_around_its_own`.

    cargo test -p lanebreak-proto --lib bounds

## Cost

Two insertions and two removals for each call, and about 1.5 KB more for a session while it has calls. The time was not measured.

## Review

An independent review read the change and ran the first reproduction again, which holds. It found that the change made [a server wake for answered calls](bug-sweeps-for-answered-calls-overloaded-full-hosts.md), which is mended.
