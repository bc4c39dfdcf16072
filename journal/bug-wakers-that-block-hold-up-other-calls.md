# Two wakers that block keep the other tasks of their endpoint from seeing their calls end

Found as: an independent review

Status: open

## How it showed

Two calls to a dead peer had wakers that slept. A third, with a timeout of 50 ms, was then awaited by a Tokio task, and had not ended after 500 ms.

## Cause

Whoever ends a call runs its waker. The first held up the endpoint's own thread, and the second the watchdog, so nobody was left to fire a timer. With one of them stopped, calls still end in time.
The destructor of a long message or of a lent buffer also holds up the thread that runs it. That was not tested.

## What was tried

Nothing was built. One more thread only needs one more waker, so a fix must start a thread whenever the last is stuck, or cost each call a second waking.
The wakers of Tokio and of `wait` do not block.

## Test

`crates/lanebreak/src/express/deadlines_tests.rs`. It runs in real time, so it only reports its result.

    cargo test -p lanebreak --lib wakers_that_block

## Cost

None.
