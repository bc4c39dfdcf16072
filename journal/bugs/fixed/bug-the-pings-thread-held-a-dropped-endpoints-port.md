# The pings' thread held a dropped endpoint's port

Found as: an independent review, threads-3

## How it showed

A program finished a stream, dropped its runtime and its endpoint, and bound the same port. 33 of 200 binds failed (P33, Q36), and none in the previous release.

## Cause

The fix that gave pings a thread made this bug. Its tasks hold clones of the endpoint, and Tokio drops an aborted task only when its thread comes to it.

## Fix

Each task on that thread is `Tied` to its owner, which drops the task's future itself (`crates/stream/src/task.rs`).

## Test

    cargo test -p lanebreak-stream --test streams a_port_is_free

## Cost

Two allocations more for each such task. The end of the last stream to a server may wait for one poll of its pinger.
