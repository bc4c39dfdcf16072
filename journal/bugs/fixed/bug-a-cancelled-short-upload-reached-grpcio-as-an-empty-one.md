# A short upload that was cancelled at once reached grpcio as a whole, empty one

Found as: an attack on the proxies

## How it showed

Uploads of one message, sent in one frame, were cancelled or timed out within 4 ms. Of about 8,800 handlers behind the proxies, 28 read no message and then a clean end. Without the proxies none of 14,000 did.

## Cause

`proxy out` does not [cut](bug-grpcio-took-a-cut-upload-for-a-whole-one.md) a request that has all arrived, since the server gets all of it. But a task sent it after its head, and a reset discards what is not yet written.

## Fix

To a server on the C core, such a request is queued with its head, and a reset waits until it has been written. None of 9,000 handlers has been misled since.

## Test

`a_whole_request_that_is_cancelled_as_it_starts_reaches_a_c_core_before_its_reset`, in `crates/grpc/tests/proxies/cut_messages.rs`.

    cargo test -p lanebreak-grpc --test proxies cancelled_as_it_starts

## Cost

None known.

## Review

An independent review read the fix and ran its test beside busy loops. It found nothing.
