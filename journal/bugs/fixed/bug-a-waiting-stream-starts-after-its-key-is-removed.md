# A waiting stream started after its key was removed

Found as: an independent review

## How it showed

A Rust stream that waited for a blocked runtime could start up to 2 s after its key was removed. 44806875 did not have this bug.

## Cause

`Job::start` checks the key. `relief.rs` starts a late job on another thread, and the handler then waits for its own runtime with no further check. The task that closes an expelled client's streams looks only every 100 ms.

## Options

Every other place where accepted work waits was read for the same mistake:

| The work waits for | Its key was checked after the wait |
|---|---|
| A worker, a Tokio task, a `tower` service, the cache's writers, or Python's or C's queue | Yes, by `Job::start` |
| Python's thread for a stream, or Go's goroutine for a unary gRPC call | Yes, by `Presence::is_lost` |
| A gRPC service that is not ready | No |
| `proxy out`'s connection to its server | No |

## Fix

`Run::spawn` asks `Presence::is_lost` just before the handler's first poll, and otherwise ends the stream as not started. The gRPC server asks once its service is ready, and `proxy out` once it has its connection.

## Test

`a_stream_whose_key_was_removed_meanwhile_never_runs`, and the two tests in `crates/grpc/tests/proxies/revocation.rs`. All three failed before.

    cargo nextest run -p lanebreak-stream -p lanebreak-grpc key_was_removed keys_removal

## Cost

Each check is one lookup in the table of streams. It was not timed. A queue inside the user's own service, such as tower's `Buffer`, lies behind the last check.
