# A long trailer failed a quick stream on a slow link

Found as: an independent review

## How it showed

On 4 Mbit/s, a handler that returned at once with a trailer of 1.2 MB gave its client "executed, but the response could not have arrived in time".

## Cause

What goes in an `Open` or its answer, which are never sent again, was limited by its items alone.

## Fix

The trailer counts towards the 64 KiB. A longer one travels in parts.

## Test

In `crates/stream/src/pipe_tests.rs`:

- `a_trailer_goes_with_a_streams_first_call_only_if_it_is_short`

```text
cargo test -p lanebreak-stream --lib -- a_trailer_goes_with_a_streams_first_call_only_if_it_is_short
```

## Cost

A stream with such a trailer takes more calls.

## Review

An independent review read the fix and ran its test. It found nothing, and made no attack of its own.
