# A long call failed at 1.9 s if its handler computed before its first `await`

Found as: streams-11

## How it showed

A handler that spent 2.5 s in `block_in_place` ran to its end, and its client got "unknown".

## Cause

The handler was polled inside the future that had to answer the `Open`.

## Fix

The handler has a task of its own. It tells the `Open` of its responses only between two polls, so a short unary call is still one Lanebreak call.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_long_call_may_compute_before_its_first_await`

```text
cargo test -p lanebreak-stream --test streams -- a_long_call_may_compute_before_its_first_await
```

## Cost

One more task for each stream. Not measured.

## Review

An independent review blocked one of four workers for 2.5 s without `block_in_place`, with the requests ended and not. All five calls succeeded. A handler that blocks its runtime's only thread for 1.9 s still failed its `Open`, which was [mended later](bug-a-long-call-dies-if-it-blocks-its-only-thread.md).
