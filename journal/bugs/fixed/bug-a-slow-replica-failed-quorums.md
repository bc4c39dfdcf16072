# A slow replica failed quorums that did not need it

Found as: an independent review, mixed-15

## How it showed

One replica's link fell to 2 Mbit/s. 40% of the quorums of two in three failed, with `Overloaded` for both healthy replicas.

## Cause

A step waits whole behind its slowest peer's window, and is shed whole. A quorum was an ordinary step.

## Fix

`quorum`, `arrivals` and `into_calls` split a step that still waits into steps of one call (rule R7).

## Test

`a_slow_peer_holds_up_no_other_call_of_a_step_that_is_split`, in `crates/proto/src/tests/steps.rs`, plays the load with and without the split.

## Cost

One more pass of the express lane for each such step.
