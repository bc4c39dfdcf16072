# Passing requests on in the middle of a long item ended their stream

Found as: an independent review

## How it showed

A handler had read over 2 MiB of an item, dropped its `recv`, and passed its requests on. The client's next `Push` was refused for lack of room, which ends a stream. This was shown on the server's table, with no network.

## Cause

[The start of the item goes back into the window](bug-a-cut-item-was-passed-on-as-whole.md), after the client has been told that there is room.

## Fix

The server remembers that it has promised room for one chunk, and takes that chunk.

## Test

In `crates/stream/src/server/table_tests.rs`:

- `room_that_was_promised_for_a_chunk_is_not_taken_back`

```text
cargo test -p lanebreak-stream --lib -- room_that_was_promised_for_a_chunk_is_not_taken_back
```

## Cost

None known.

## Review

An independent review read the fix and ran its test. It found nothing, and made no attack of its own.

## On trunks

[Trunks](../../decisions/streams-share-a-trunk.md) replaced this fix, and these tests have its load:

    cargo test -p lanebreak-stream -- credit_that_was_given_is_not_taken_back
