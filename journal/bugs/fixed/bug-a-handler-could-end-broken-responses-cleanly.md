# A handler could end its responses cleanly while its stream was being broken off

Found as: an independent review

## How it showed

It was found by reading, in a search for [the same mistake as tonic's uploads had](bug-a-dropped-calls-upload-looked-whole.md), and was not seen between real endpoints.
A handler stops when its requests fail, and returns success, as one does whose responses come from a channel. A client that was still pulling could then be given a clean end (P47, P79).

## Cause

A server that gave a stream up failed its requests first, which woke the handler, and only then its responses. On another thread, the handler could end them in between.

## Fix

The responses are failed first.

## Test

In `crates/stream/src/server/table_tests.rs`, a handler returns in the instant when it is woken:

    cargo test -p lanebreak-stream --lib as_soon_as_its_stream

## Cost

None.

## Review

An independent review saw the test fail without the fix, and looked for other ways in which requests fail while responses can still end. It found [one at the client](bug-a-stream-whose-sender-was-dropped-could-end-cleanly.md),
and [one in a runtime's shutdown](bug-a-runtimes-shutdown-made-a-cut-stream-look-complete.md). Both are mended.
