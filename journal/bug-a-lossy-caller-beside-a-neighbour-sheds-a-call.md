# A caller with 7% of loss, one of whose peers is behind a neighbour's queue, can have a call to another host shed

Found as: an independent review

Status: open

## How it showed

The swarm's seed 10020173235 once failed, and has a test that passes. [A longer hello](bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) made it fail again. With no change but in which packets are lost, its world fails 45 times in 100.
A short call that does not cross the neighbour's queue ends "not executed" after about 1.5 s. That is true, but the load fits.

## Cause

Not traced. Probably the neighbour's queue binds the caller's one window, and the loss keeps the other peer from counting as clear of it (rule R6).

## What was tried

Nothing yet.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`: `loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call_whichever_packets_are_lost`. The older test beside it passes by chance, and any change of timing may turn it.

    cargo test -p lanebreak-sim beside_a_neighbour

## Cost

None.
