# The shutdown of an `Upstream`'s runtime could make a cut upload look complete

Found as: an independent review

## How it showed

An `Upstream` on four workers passed 100 uploads to a stock tonic server, and its runtime was dropped with no drain. For 7 of 8,000 such uploads the handler read a clean end (P79).
`lanebreak proxy out` drains first, so it takes a program that embeds the proxy.

## Cause

The shutdown dropped the task that held the upload's stream. h2 resets a stream that nobody holds with `CANCEL`, which tonic shows to its handler as the end, and a worker that was still running wrote that.

## Fix

If that task is dropped, its connection writes nothing more, as at the death of the process. Then 0 of 12,800 looked complete.
A server on gRPC's C core is told by the standby, as after a death, and [with the same limits](bug-grpcio-took-a-cut-upload-for-a-whole-one.md).
For that, a write in which the connection is dropped now stays in the standby's pipe, where it was discarded.

## Test

In `crates/grpc/tests/proxies/cut_messages.rs` and `crates/grpc/src/proxy/upstream/written_tests.rs`:

    cargo test -p lanebreak-grpc -- runtime_shuts_down left_to_the_standby

## Cost

An allocation for each call. Calls that share that connection end with it.

## Review

An independent review saw both tests fail without their fixes. It then dropped the runtime of an `Upstream` with a standby, amid 40 uploads to grpcio 1.86 with messages of up to 2 MB.
Without the fix 10 of 2,040 looked complete, and with it none of 8,440. In about 600 of each the server was paused meanwhile. No handler got a false message, and no standby was left.
With no standby, which is an `Upstream`'s default, 226 of 360 looked complete. The socket now writes the cut itself where it can, and the rest is [an open bug](bug-grpcio-took-a-cut-upload-for-a-whole-one.md).

It put `proxy out` under the same load. None looked complete of 560 that a kill cut, 280 whose deadline passed in a pause, and 140 that were cancelled in a drain. All 420 that finished in that drain or after a pause of 0.7 s were whole.
