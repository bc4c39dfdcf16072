# A client ended a cut stream after up to 2.5 s

Found as: streams-10

## How it showed

With a one-way cut, and the server stopped for 0.85 s, 20 streams of 20 ended late, the last after 2.45 s. The promise is two seconds.

## Cause

The client took an answer to be at most 0.3 s old. A pause or a queue makes it older.

## Fix

Silence counts from when the answered call was made. So that this ends no live stream, an `Open` is held for 0.7 s at most, and pings that are still out are no longer dropped when
an earlier one is answered.

`an_answer_that_may_have_been_held_counts_from_before_the_hold` asserted the old rule. `an_answer_counts_from_when_its_call_was_made_however_long_it_took`, in `src/client/driver_tests.rs`, replaces it.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_late_answer_does_not_hide_a_cut`

```text
cargo test -p lanebreak-stream --test streams -- a_late_answer_does_not_hide_a_cut
```

## Cost

A stream whose `Open` is answered within a round trip of its 1.9 s ends "unknown". A long call of 0.7 to 0.95 s takes a few more calls than it did.

## Review

An independent review opened 120 streams, 20 ms apart, around a pause of 0.87 to 0.89 s: of either process, and of the network one way and both. None ended. After a one-way cut the last client ended by 1.92 s.
It found [the same mistake at the server](bug-a-server-ended-a-cut-stream-late.md). It also found that the fix made each idle stream ping; pings now allow for a hold, as before it
(`a_call_that_was_held_for_the_usual_time_is_not_followed_by_a_ping_before_the_next_is_answered`). The replaced test asserted the bug, and the new one is stricter.

The first reproduction relays a stream through a plain handler, [which is now refused](bug-a-stream-ran-a-plain-handler-twice.md). A copy marks its relay and the relay's calls as a stream's, and passes their metadata on.
It asserts the same, and holds. With the fix undone it ends after 2.5 s.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- a_late_answer_hides_a_cut_from_neither_end
