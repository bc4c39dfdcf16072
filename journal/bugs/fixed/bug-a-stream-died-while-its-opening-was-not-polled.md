# A stream died if the future that opened it was not polled for two seconds

Found as: streams-12

## How it showed

Of two long calls in `buffered(2)`, whose consumer spent 2.5 s on the first result, the second ended as "the peer restarted".

## Cause

Nothing pinged until the caller had polled the answer to the `Open`.

## Fix

A task awaits that answer and starts the driver. Dropping the future cancels the task, and so the stream.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_stream_lives_while_the_future_that_opens_it_is_not_polled_and_ends_when_that_is_dropped`

```text
cargo test -p lanebreak-stream --test streams -- a_stream_lives_while_the_future_that_opens_it_is_not_polled_and_ends_when_that_is_dropped
```

## Cost

One more task for each stream. Not measured. Even a short stream must now be opened inside a Tokio runtime, as the guide always said.

## Review

An independent review read the fix and reran the first reproduction, and found nothing.
