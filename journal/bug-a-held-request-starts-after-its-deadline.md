# A handler starts long after its call's deadline

Found as: proto-8

Status: open

## How it showed

A caller of wide steps was stopped for 3 s. After 4 of 10 such pauses, some handlers started 1.1 s after their calls' deadline. On a virtual clock, requests that the network holds start
0.9 to 43 s after their calls have ended. The outcome, "unknown", is true.

## Cause

`time_left` is fixed when a request is queued, and the server counts it from the request's arrival (rule D1). Time in the caller's queue and in the network is not counted.

## What was tried

No fix was written. A design was worked through: the server tracks each session's least `arrival - stamp`, and takes any excess off `time_left`. It needs:

- stamps that the server may read, which is a change of the wire, and a way to unwrap them, since they come round after 4.3 s;
- an allowance for drift, so it bounds the lateness and cannot make it zero;
- a new start when the caller's clock has stood still, as in a paused virtual machine. Otherwise all its calls would be refused as expired, which is worse than this bug.

## Test

An expected failure in `crates/proto/src/tests/restarts.rs`: `a_request_that_the_network_has_held_past_its_deadline_does_not_start`. The test after it guards the other side.

    cargo test -p lanebreak-proto --lib restarts

## Cost

None yet.
