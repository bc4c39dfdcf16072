# A runtime's shutdown could make a cut stream look complete

Found as: an independent review

## How it showed

A tonic client on four workers fed 100 uploads from channels, each with a task as its producer, and its runtime was dropped, as when `main` returns. For 1 of 23,400 such uploads the handler read a clean end (P47, P79).
A server's responses have the same race. It was not seen by chance in 15,400, but a test forces it.

## Cause

Tokio drops a runtime's tasks one by one, and a worker that is busy goes on for a moment. A producer was dropped, its channel looked like a stream that had ended, and that worker sent the end.

## Fix

No clean end of requests or responses is sent once its runtime has begun to shut down. Tokio refuses new tasks before it drops the first, so a task that does nothing tells (`crates/stream/src/task.rs`).
The stream ends *unknown*, or *not executed* if it had not been opened. The same client then saw none in 19,400, which alone would prove little.

A producer on another runtime that is dropped has ended its channel, as with any transport.

## Test

Three in `crates/stream/tests/streams/endings.rs`, which stall a shutdown after its first task:

    cargo test -p lanebreak-stream --test streams runtime_shuts_down

## Cost

An empty task at each end of a stream. Sixteen tonic callers made 34,000 to 43,000 small calls a second, against 33,000 to 48,000 (a test build on four shared cores, four runs each in turn).
A stream that was finishing just as its runtime shut down now fails.

## Review

An independent review saw the three tests fail without the fix. By reading, it found no way for the check to hold in a runtime that lives, and its *not executed* comes before anything is sent.
One test would have hung if its stream was closed before its handler began, so it now waits for that. It still fails without the fix.
