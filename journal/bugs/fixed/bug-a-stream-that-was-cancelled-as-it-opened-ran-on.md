# A stream that was cancelled as it opened ran on

Found as: an independent review

## How it showed

Of 200 streams that were closed at about their first item, 1 to 56 kept their handlers for 1.6 to 1.8 s more, until the silence limit.

## Cause

A client sends `Close` once, and it could miss its stream in two ways.

- It is answered where it is read, so it could come before the stream was in the table. The `Open` was then answered in spite of its cancellation, and the stream kept.
- A client learned its stream's address only from the first answer. Before that, a service's `Close` went to whichever member the service chose next.

## Options

Preferring the cancellation to a ready answer only narrows the race, since the two messages travel apart. Entering each stream in the table as its `Open` starts would cost every short stream an entry, and miss an `Open` that still waits.

## Fix

The server remembers the last 16,384 to 32,768 ids whose `Close` found no stream. Such an `Open` is refused, or its stream is closed as it enters the table. The client sends `Close` to the address that its `Open` went to, answered or not.
Long calls, gRPC and the proxies all cancel by dropping a stream, so they share the fix.

## Test

The three tests in `crates/stream/tests/streams/cancellations.rs` force each order. All failed before.

    cargo nextest run -p lanebreak-stream cancellations

## Cost

A lookup for each `Open`, and under 2 MB for a server that has met that many such ids.
