# A client ended a cut stream after up to 2.5 s

Found as: streams-10

Status: mended

## How it showed

With a one-way cut, and the server stopped for 0.85 s, 20 streams of 20 ended late, the last after 2.45 s. The promise is two seconds.

## Cause

The client took an answer to be at most 0.3 s old. A pause or a queue makes it older.

## Fix

Silence counts from when the answered call was made. So that this ends no live stream, an `Open` is held for 0.7 s at most, and pings that are still out are no longer dropped when
an earlier one is answered. The `Close` after a silence passes the congestion window, since the server may still hear it.

`an_answer_that_may_have_been_held_counts_from_before_the_hold` asserted the old rule. `an_answer_counts_from_when_its_call_was_made_however_long_it_took`, in `src/client/driver_tests.rs`, replaces it.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_late_answer_does_not_hide_a_cut`

```text
cargo test -p lanebreak-stream --test streams -- a_late_answer_does_not_hide_a_cut
```

## Cost

A stream whose `Open` is answered within a round trip of its 1.9 s ends "unknown". A long call of 0.7 to 0.95 s takes a few more calls than it did.
