# A stream or long call to a plain method ran that handler twice, or without end

Found as: second-3

## How it showed

One long call to a method that serves plain calls ran its handler twice. If the handler's answer happened to read as a chunk, it ran 60,000 times in 3 s, or the call
succeeded with the wrong bytes, or ended "not executed". The other way round, a plain call whose bytes read as an `Open` started a stream's handler.

## Cause

Nothing marked a stream's calls. A plain handler was given the `Open`, each `Pull` and the `Close`.

## Fix

A stream's calls travel in an envelope, `lanebreak.stream`. The dispatcher gives those only to a server of streams, and gives it no others. The wrong kind of call is refused
as an unknown method, which is truly "not executed". A derived method number would have added no bytes, but `handle_others` could not have told it from a plain one.

## Test

In `crates/stream/tests/streams.rs`:

- `a_stream_never_reaches_a_plain_handler`
- `a_plain_call_never_starts_a_stream_whatever_its_bytes`

```text
cargo test -p lanebreak-stream --test streams -- a_stream_never_reaches_a_plain_handler a_plain_call_never_starts_a_stream_whatever_its_bytes
```

## Cost

The wire changes: each request of a stream is 64 bytes longer, and old and new ends refuse each other's streams. At the caller, spans name the envelope and not the method.
A plain call to a stream's method ends `UnknownMethod`, and no longer as a handler's failure. Speed was not measured.

## Review

An independent review reran the first reproduction, and checked the tests whose relays are now marked as a stream's, and Python's that expects `UnknownMethod`. None was eased.
