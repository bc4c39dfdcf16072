# A member made one stream hold memory without bound

Found as: streams-8

## How it showed

128 unread items of one byte held 994 MiB, in a server with `memory_bytes` of 64 MiB. A server could do the same to a client.

## Cause

A piece was a slice of its call, and counted only for its own length. The call could be padded by an unused detail, or by metadata. Trailers, and the metadata that a stream keeps, had no bound but a call's.

## Fix

Each piece and trailer is copied out of its call, at both ends, so it pins exactly what it counts for, whatever came with it and wherever it is passed on. A piece may have 64 KiB,
a trailer 2 MiB and a stream's metadata 1 MiB.

## Test

In `crates/stream/tests/streams/memory.rs`:

- `unread_requests_keep_none_of_the_padding_that_came_with_them`
- `unread_responses_keep_none_of_the_padding_that_came_with_them`
- `a_trailer_or_metadata_beyond_its_bound_fails_its_stream`

```text
cargo test -p lanebreak-stream --test streams -- unread_requests_keep_none_of_the_padding_that_came_with_them unread_responses_keep_none_of_the_padding_that_came_with_them a_trailer_or_metadata_beyond_its_bound_fails_its_stream
```

## Cost

One more copy of each byte received, and an allocation for each piece. With this and the other changes to streams since 416700f, one stream of 10 KB items on loopback
moved 5.2 to 5.7 Gbit/s against 4.5 to 6.5, and a short stream took 41 and 49 µs against 41 and 43 (a test build, on four cores of a busy machine). The bounds on trailers and metadata are new. A chunk has a new ending, for metadata that is too large.

## Review

An independent review sent 160,000 spoilt calls, and none caused a panic. 3,000 `Pull`s for one chunk, at a server with 64 MiB, grew the process that had both ends by 81 MiB.

The first reproduction makes a stream's calls by hand. A copy marks them as a stream's, gives its `Push` an offset and a length, asserts the same, and holds. The review checked that copy:
its detail of 8 MB is refused as malformed, and its 128 calls with 8 MB of metadata are all taken, and hold 8 to 31 MiB. A server that takes and keeps all that fails it both ways, with 1 GB.
