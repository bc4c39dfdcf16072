# Two wakers that block keep the other tasks of their endpoint from seeing their calls end

Found as: an independent review

## How it showed

Two calls to a dead peer had wakers that slept. A third, with a timeout of 50 ms, was then awaited by a Tokio task, and had not ended after 500 ms.

## Cause

Whoever ends a call runs its waker. The first held up the endpoint's own thread, and the second the watchdog, so nobody was left to fire a timer.

## Fix

Before a watchdog calls a waker, it hands its watch to another, which it starts if there is none (`express/watchdog.rs`). That one sweeps 2 ms later. A relay gives out its wakers one at a time, so one that blocks takes no others with it.

Up to 256 watchdogs may be held up at once. Each waker that blocks delays the calls that are overdue behind it by 2 ms, so some 25 at one instant use up the 100 ms.
The destructor of a long message, of a lent buffer or of a waker still holds up the thread that runs it. That was not tested.

## Test

`crates/lanebreak/src/lanes/express/deadlines_tests.rs`: `wakers_that_block_delay_the_end_of_no_other_call` and `calls_that_are_overdue_together_end_though_each_has_a_waker_that_blocks`.

    cargo test -p lanebreak --lib that_block

## Cost

An endpoint whose watchdog has once had to wake somebody keeps a second one, asleep.

## Review

An independent review gave 100 to 3,000 calls wakers that slept for 1 ms to 1.5 s, and closed the endpoint among some of them. Every waker was called. There were at most 257 watchdogs, two afterwards, and none after a close.
It read the hand-over for lost wake-ups and found none. A failure to start a thread was only read, not tried.
