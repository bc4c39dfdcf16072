# A pause of just under 0.9 s ended a new long call on a long path

Found as: an independent review

## How it showed

At a round trip of 80 ms, on busy cores, 5 of 48 long calls ended "unknown: timed out" when their server was stopped for 0.88 s. They were 0.67 to 0.8 s old, and the first calls of their endpoints. At 40 ms none did.

## Cause

The client [counts silence from when it made the `Open`](bug-a-cut-stream-ended-late.md), which the server held for 0.7 s. That and the pause left 0.3 s, for the `Open`, a ping, and a handshake before each.

## Fix

An `Open` is held for 0.3 s, like the other calls, which leaves 0.7 s. [The server's side](bug-a-servers-own-hold-counted-as-silence.md) was mended before.

## Test

`a_pause_as_the_hold_of_an_open_ends_is_ridden_out_on_a_long_path`, in `crates/stream/src/server/liveness_tests.rs`.

```text
cargo test -p lanebreak-stream --lib a_pause_as_the_hold
```

## Cost

A long call, or a unary gRPC call, that takes 0.3 to 0.7 s and has no timeout under 1.9 s is three or four Lanebreak calls. It was one.

## Review

An independent review checked that the test lost only its mark, and ran it beside busy loops. It found nothing.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- a_pause_as_a_hold_ends
