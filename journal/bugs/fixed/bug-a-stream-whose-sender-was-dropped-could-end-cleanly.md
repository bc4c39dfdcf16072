# A stream whose sender was dropped could end cleanly at its client

Found as: an independent review

## How it showed

A handler echoed its requests, and returned success as soon as they ended, in whatever way. Its client, on a thread outside the runtime, dropped its `Sender` unfinished, which must end the stream *unknown*.
On one core 963 of 6,909 such streams ended cleanly instead (P47, P53). On two, 39 of 6,417 did, and on four none. The handler always read an error, and not a clean end.

## Cause

The drop wakes the task that pushes, and only then the check for a cancellation. If its thread lost the core in between, the failure was pushed like any end, and the handler's clean end came back first.
So it is [the server's race](bug-a-handler-could-end-broken-responses-cleanly.md), from the other side.

## Fix

A failure of the requests is never pushed. It ends the stream at the client, whose `Close` then fails both directions at the server. None of 14,600 ended cleanly, on one core and on two.

## Test

`crates/stream/src/client/driver_tests.rs`:

    cargo test -p lanebreak-stream --lib is_not_pushed

## Cost

None.

## Review

An independent review saw the test fail without the fix. It read the other ways in which the driver ends, and found no harm.
