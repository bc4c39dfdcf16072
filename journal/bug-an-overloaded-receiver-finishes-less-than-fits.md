# An overloaded receiver that does not know its link's rate finishes less than fits

Found as: W5

Status: open

## How it showed

`lab/blackbox/run.py tuned-overload` finished under 85% of what fitted in 4 floods of 10, and 5 of 8 at worst. In the simulator, 7 of 40 floods finish 4 shards where 5 fit, or 5 where 6 do.
The older figure, half of what fits, did not show there.
In [a later audit](audit-after-the-second-fixes.md#the-black-box) it was 3 floods of 10, and 7 of 10 with plain hosts, which finished 80% at worst.

## Cause

Traced in simulation: the link is full throughout, and the measured rate is right. But of the 44 MB that fit, the turns of 35 deferred messages take 2 MB, and the trial of one of them up to 1 MB.
Where five or six shards fit, losing one is already under 85%. On average 38.4 MB finish.

## What was tried

An independent review gave more deferred flows credit, and fewer finished on busy hosts. [The part that random loss caused](bug-loss-amid-jitter-refuses-pulls-that-fit.md) is mended.

| Tried, on 200 floods of which 35 finish too few | Then | Why it was not kept |
|---|---|---|
| A deferred message gets a turn every 200 ms | 26 | |
| A trial rests while its own chunks meet a queue | 33 | Hardly a gain |
| Both | 16 | Loads that fit are deferred at times too. Five tests failed, among them three of the aim of 100 ms, and one of a call that only turns can carry |

Most of those 16 need 97% or more of what the link carries, with a plan that is right from the first millisecond.

## Test

An expected failure in `lab/sim/tests/sim/overload.rs`.

    cargo test -p lanebreak-sim --test sim a_receiver_with_no_stated_rate

## Cost

None yet.
