# A stream's handler was given a deadline that ignored the time already spent

Found as: an independent review

## How it showed

After its `Open` had waited for 0.8 s, a handler's `Exchange::deadline` was 0.8 s later than its client's.

## Cause

The server added the whole timeout to the moment at which it took the `Open` up.

## Fix

It adds what is beyond a call's 1.9 s to the deadline of the `Open`'s own call, which counts the time spent. The wire does not change.

## Test

In `crates/stream/tests/streams/lateness.rs`:

- `a_handlers_deadline_counts_the_time_that_its_stream_has_waited`

```text
cargo test -p lanebreak-stream --test streams -- a_handlers_deadline_counts_the_time_that_its_stream_has_waited
```

## Cost

None known.

## Review

An independent review read the fix, and found nothing.
