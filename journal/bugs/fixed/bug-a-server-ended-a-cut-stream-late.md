# A server kept a cut stream's handler for over two seconds

Found as: an independent review

## How it showed

With the way to the client cut, and the last answer 0.6 s late, the server still had the stream after two seconds. So it had if the client died while its `Open` waited at the server.

## Cause

This is [the client's mistake](bug-a-cut-stream-ended-late.md), at the other end. The server counted silence from when its client *got* its last answer, or from when the `Open` was taken up.
An urgent `Close` was meant to cover the first. Behind a real one-way cut it never arrived, since a caller that has heard nothing for 750 ms sends only hellos (rule S5).

## Fix

Each call after the `Open` says how much older that answer may be, and the server takes that off. For the `Open` it counts from when the call came. The urgent `Close` is gone.
The calls' own deadlines stay as they were, or a queue of a second would leave no call time for its answer.

## Test

In `crates/stream/src/server/liveness_tests.rs`:

- `a_late_answer_does_not_hide_a_cut_from_the_server`
- `an_open_that_was_taken_up_late_does_not_keep_a_dead_clients_handler_for_longer`

```text
cargo test -p lanebreak-stream --lib -- a_late_answer_does_not_hide_a_cut_from_the_server an_open_that_was_taken_up_late_does_not_keep_a_dead_clients_handler_for_longer
```

## Cost

The wire has the lag as four bytes of metadata, which fit in the envelope's padding. The server's news is older by a round trip, so [a saturated client](bug-streams-end-on-a-saturated-thread.md) loses streams sooner.

## Review

An independent review put a relay between two processes, with 24 streams of different ages. After a cut, one way or both, both ends had ended by 1.91 s. A pause of 0.88 s of either process ended none at round trips of 0 and 40 ms,
even with 3% loss. [At 80 ms it did](bug-a-servers-own-hold-counted-as-silence.md). The application's metadata reached its handler unchanged, though it looked like a lag. A false lag can only move the end of its sender's own stream.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- a_late_answer_hides an_open_that_was_taken_up_late
