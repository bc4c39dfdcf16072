# A caller with 7% of loss, one of whose peers is behind a neighbour's queue, can have a call to another host shed

Found as: an independent review

Status: open

## How it showed

The swarm's seed 10020173235 once failed, and has a test that passes. [A longer hello](bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) made it fail again. With no change but in which packets are lost, its world fails 45 times in 100.
A short call that does not cross the neighbour's queue ends "not executed" after about 1.5 s. That is true, but the load fits.

## Cause

One failing run was traced (rule R6). Early losses amid 3 ms of jitter bring the short target and bind the window, and its trial ends at a peak of 5 ms. The caller has so few answers that `alpha` stays high, and the window never lets go.
A second later the delay rises to 130 ms, and the window falls to one try. The trial is over, so there is neither a floor nor a finding, and no new trial begins while the short target lasts. That is 1.3 s more.

## What was tried

Nothing yet.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`: `loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call_whichever_packets_are_lost`. The older test beside it passes by chance, and any change of timing may turn it.

    cargo test -p lanebreak-sim beside_a_neighbour

## Cost

None.
