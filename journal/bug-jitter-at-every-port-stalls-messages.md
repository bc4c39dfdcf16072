# Jitter at every port stalls messages for up to a second

Found as: an independent review

Status: mended

## How it showed

Of the simulated seeds `30000000..30000040`, two have a stall of over 500 ms: 961 ms in 30000003, and 633 ms in 30000013. Both have about 25 ms of jitter at every port. No call fails.
Both loads fit: in the lab, `tcp-dscp` ended every call of theirs within 0.62 s. Before [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md) they stalled for 1,709 and 878 ms, and seven of the forty seeds had an error or such a stall.

## Cause

Both stalls were waits for the caller's window, and neither was the bulk lane's.

- In the first seed, requests were repeated as the jitter began, and so were the heads of their long responses. Each copy counted as a repair, though the head was already whole. Two such among sixteen answers brought the short target, and a window of one.
- In the second, the target grew with the backlog's wait, and stopped the cut just above a quarter. So the trial found nothing, and the window grew by one a round trip.

## Fix

A copy of a head that is whole is no repair (rule R5). And [a delay that wavers is believed without a cut](bug-half-a-second-of-ambient-delay-sheds-calls.md#what-was-tried), once calls have waited for two round trips.
The longest stall of the forty seeds is now under 400 ms.

## Test

In `lab/sim/tests/sim/fitting.rs`, with its old seeds and limit.

    cargo test -p lanebreak-sim --test sim jitter_at_every_port_stalls_no_message

## Cost

With all of the window's fixes, two rows of the table of scenarios moved. The goodput of `uplink-path-cut` reads 15%, for 16%. `chaos` has one error fewer, and a peak of 159 KB, for 157.
