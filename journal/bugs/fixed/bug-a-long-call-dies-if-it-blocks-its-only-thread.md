# A long call fails if its handler begins by blocking its runtime's only thread

Found as: an independent review

## How it showed

A Rust handler on a runtime with one thread blocked it for 2.5 s before its first `await`. Its client got *unknown* after 1.9 s, though both ends lived (P49). The same handler succeeds if it first waits for half a second.
It is what remains of [a handler that computed first](bug-a-long-call-died-if-its-handler-computed-first.md).

## Cause

An `Open` is held for a while, so that a quick answer can go with it. It waits on the handler's runtime, and so cannot be answered while that is blocked.

## What was tried

The `Open` of a long call was answered at once. That cures it, but each quick call then takes two Lanebreak calls, and two tests that expect the first answer with the `Open` fail. It was not kept.

## Fix

If the runtime has not ended the hold 100 ms after its time, a thread of the watchdog's puts the stream in the table and answers the `Open` (`server/opening.rs`, and `Request::respond_at`). Pings were answered outside the runtime already.

## Test

In `crates/stream/tests/streams/lateness.rs`: `a_long_call_may_begin_by_blocking_its_runtimes_only_thread`, which was an expected failure. It now also tries a runtime that reads the socket.

    cargo test -p lanebreak-stream --test streams only_thread

## Cost

Two allocations and an entry with the watchdog for each `Open` that is held. Not measured.
