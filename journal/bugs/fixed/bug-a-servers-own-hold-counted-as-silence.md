# A pause of 0.88 s ended a stream on a long path

Found as: an independent review

## How it showed

Two processes had a relay with a round trip of 80 ms between them, and one was stopped for 0.88 s. Long calls that were about 0.7 s old ended "session lost".

## Cause

[The lag](bug-a-server-ended-a-cut-stream-late.md) counted from when the answered call was made, and so included the server's own hold: 0.7 s for an `Open`, and 0.3 s for a `Pull`. After the pause the server
needed a handshake and two pings within 0.3 s. But to notice a cut in time it need only count from when its answer left.

## Fix

Any later call shows the server that its answer to the `Open` arrived. A `Pull` that brings nothing was held for 0.3 s, and the client takes that off the lag.

The client must still count from when it made the `Open`, which [a shorter hold makes up for](bug-a-pause-ends-a-new-long-call-on-a-long-path.md).

## Test

- `the_hold_of_an_open_is_no_silence_once_its_client_has_called_again`, in `crates/stream/src/server/table_tests.rs`
- `the_hold_of_a_pull_that_brought_nothing_is_no_lag`, in `crates/stream/src/client/driver_tests.rs`

```text
cargo test -p lanebreak-stream --lib the_hold_of
```

## Cost

None known.

## Review

An independent review saw both tests fail without the fix, and looked for a cut that is now noticed too late. It cut 70 streams of all ages up to 1.4 s, each way and both ways, six times. Every handler ended within 1.90 s, and so did every client that was reading without a pause.
That was before streams shared their pings.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- a_pause_as_a_hold_ends
