# An overloaded receiver that does not know its link's rate finishes less than fits

Found as: W5

Status: open

## How it showed

`lab/blackbox/run.py tuned-overload` finished under 85% of what fitted in 4 floods of 10, and 5 of 8 at worst. In the simulator, 7 of 40 floods finish 4 shards where 5 fit, or 5 where 6 do.
The older figure, half of what fits, did not show there.

## Cause

Not traced. With no stated rate, the plan goes by a measured one, and the link's time is also spent on messages that are deferred and then refused.

## What was tried

An independent review gave more deferred flows credit, and fewer finished on busy hosts. [The part that random loss caused](bug-loss-amid-jitter-refuses-pulls-that-fit.md) is mended.

## Test

An expected failure in `lab/sim/tests/sim/overload.rs`.

    cargo test -p lanebreak-sim --test sim a_receiver_with_no_stated_rate

## Cost

None yet.
