# A stream that reached its timeout said that its peer had restarted

Found as: an independent review

## How it showed

In the audit's scene `generators`, a stream with a timeout of 0.453 s ended after 0.455 s as `SessionLost`, with no fault about. [The guide](../../../docs/streams.md#what-a-stream-is-promised) says `TimedOut`,
and `except TimeoutError` does not catch this. Of 800 streams on loopback whose items were still flowing at their timeout, 12 and 39 ended so, and 36 at 416700f. The outcome, unknown, is true.

## Cause

The server forgets a stream at its deadline (`keep` in `crates/stream/src/server/table.rs`). The client's own timer fires at the next tick of its runtime,
so a `Pull` can be answered "forgotten" first. `pull_all` (`crates/stream/src/client/driver.rs`) blamed the deadline only for an error that comes in a chunk.

## Fix

Once the deadline has passed, it is the reason for any failure that ends the driver.

## Test

`crates/stream/src/client/driver_tests.rs`: `a_call_that_fails_between_the_deadline_and_its_timer_is_a_timeout`.
`crates/python/tests/test_streams.py`: `test_a_stream_that_reaches_its_timeout_while_items_flow_has_timed_out`, which failed in 11 runs of 20.

    cargo test -p lanebreak-stream --lib between_the_deadline
    scripts/test-python -k reaches_its_timeout

## Cost

None known.

## Review

An independent review undid the fix. The first test failed, and the second, which also accepts `Unreachable` for a handshake that runs out of time, failed in 18 runs of 20. With the fix that one passed 50 of 50, 30 of them on busy cores.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) keep the rule, in `Deadline::explain`. Python's `test_a_stream_that_reaches_its_timeout_while_items_flow_has_timed_out` has the load.
