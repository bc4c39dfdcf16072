# The shutdown of an `Upstream`'s runtime could make a cut upload look complete

Found as: an independent review

Status: mended

## How it showed

An `Upstream` on four workers passed 100 uploads to a stock tonic server, and its runtime was dropped with no drain. For 7 of 8,000 such uploads the handler read a clean end (P79).
`lanebreak proxy out` drains first, so it takes a program that embeds the proxy.

## Cause

The shutdown dropped the task that held the upload's stream. h2 resets a stream that nobody holds with `CANCEL`, which tonic shows to its handler as the end, and a worker that was still running wrote that.

## Fix

If that task is dropped, its connection writes nothing more, as at the death of the process. Then 0 of 12,800 looked complete.
A server on gRPC's C core is told by the standby, as after a death, and [with the same limits](bug-grpcio-took-a-cut-upload-for-a-whole-one.md).
For that, a write in which the connection is dropped now stays in the standby's pipe, where it was discarded. That part was found by reading, and was not run against grpcio.

## Test

In `crates/grpc/tests/proxies/cut_messages.rs` and `crates/grpc/src/proxy/upstream/written_tests.rs`:

    cargo test -p lanebreak-grpc -- runtime_shuts_down left_to_the_standby

## Cost

An allocation for each call. Calls that share that connection end with it.
