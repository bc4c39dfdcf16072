# The upload of a tonic call that had been dropped could look whole

Found as: an independent review

## How it showed

A client on three threads fed its uploads from channels. It gave a call up by dropping it, and then dropped the channel's sender, as happens at the end of any scope.
For 35 of 57,918 such calls, the handler read a clean end of the requests, and not `ABORTED`.

## Cause

A channel with no sender looks like a stream that has ended. The task that reads the request passed that end on until it heard that the call was gone, which it did only through other tasks.

## Fix

Dropping the call or its response tells that task at once. It looks after each read, and sends nothing more. The same program then saw none in 58,623.

The stream itself [has since taken this rule over](bug-an-upload-that-was-finished-after-its-cancellation-looked-whole.md).

A producer that is dropped *before* its call has ended the upload, as with any tonic transport.

## Test

`crates/grpc/src/client_tests.rs`:

    cargo test -p lanebreak-grpc --lib ends_after_its_call

## Cost

An atomic load for each frame of an upload.

## Review

An independent review saw the test fail without the fix, and read the other senders for the same mistake. A stream's own sender ends cleanly only when it is told to, and `proxy in` only on `END_STREAM`.
Python sends one whole request, and its responses end only as a Rust handler's do. Those had [a like race, which is mended](bug-a-handler-could-end-broken-responses-cleanly.md).
