# A message's destructor deadlocks the endpoint, closes it, or aborts the process

Found as: runtime-11

## How it showed

A short `Bytes::from_owner` that held the last `Endpoint` hung its call for ever. A response whose owner panicked closed the server, and two such requests aborted the process. So could a long message, a lent buffer, a replaced handler or a waker.

## Cause

The application's destructors and `run_at` ran under a partition's lock. A panic in them, or in a waker, was taken for one of the protocol's, or ended a lane's thread.

## Fix

All of that now goes through `callbacks.rs`: it is put off until the lock is released, and its panic is caught. Short messages are copied into pooled memory as they are handed in. A short response reaches a lent buffer on its waiter's thread, where a panic of the buffer in the bulk lane is raised too.

Two tests had used such a destructor to stop a thread in a turn. They now take the lock itself (`express/deadlines_tests.rs`).

## Test

`crates/lanebreak/tests/api/callbacks.rs`.

    cargo test -p lanebreak --test api callbacks::

## Cost

One copy of a short message, and one allocation for each piece of a long one, unless its `Bytes` is unique. One more copy of a short response into a lent buffer. A destructor that blocks still holds up the thread that runs it.

## Review

An independent review ran a stress of 44,400 calls with short timeouts, cancellations, names, four kinds of handler, closes, drains and runtimes that shut down. Every request and response, short or long, had an owner, and some of their destructors read the stats, called, closed the endpoint or panicked. Nothing hung, no outcome was false, and no owner was left. A destructor or waker that blocks [still holds up](bug-wakers-that-block-hold-up-other-calls.md) the thread that runs it.
