# Jitter at every port stalls messages for up to a second

Found as: an independent review

Status: open

## How it showed

Of the simulated seeds `30000000..30000040`, two have a stall of over 500 ms: 961 ms in 30000003, and 633 ms in 30000013. Both have about 25 ms of jitter at every port. No call fails.
Both loads fit: in the lab, `tcp-dscp` ended every call of theirs within 0.62 s. Before [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md) they stalled for 1,709 and 878 ms, and seven of the forty seeds had an error or such a stall.

## Cause

Not traced. The slowest calls of the first seed are one caller's, of 9 bytes to 30 KB, which suggests its window. In the second they are one batch of pulls.

## What was tried

Nothing.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim jitter_at_every_port_stalls_no_message

## Cost

None.
