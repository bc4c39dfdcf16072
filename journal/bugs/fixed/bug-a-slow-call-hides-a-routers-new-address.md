# A slow call keeps its caller from believing in a router's new address

Found as: an independent audit

Kind: Calls that fail though their load fits

Users see: If a NAT changes its IP address while a caller has a stream or a slow call open at each of its servers, all of that caller's responses can wait for 0.7 to 1.8 s, and its streams can fail.

## How it showed

In `lab/audit/run --seed 9417 nat`, at db2720a0, one caller's responses waited until 1.75 s after such a change, though their handlers ran at once. Three streams and a gRPC call timed out.
Another caller's long responses waited for 1.35 s. On the virtual network, calls take 0.1 s after the change, or 0.75 to 1.5 s beside one call whose handler is still at work.

## Cause

A caller believes a new address once a call has waited in vain (rule V3). `caller/addresses.rs` asks that only of the session's oldest call. If that one is parked, its next poll may be far off.

With a 200 KB call in place of the slow one, two of the twelve moments that were tried also gave 1.9 s. That case has not been traced.

## Fix

The caller asks it of the oldest call that has missed an answer, among the first 1,024. The scene has not been played since, nor the case of 200 KB.

## Test

In `crates/proto/src/tests/routers.rs`:

    cargo test -p lanebreak-proto --lib takes_a_new_address
