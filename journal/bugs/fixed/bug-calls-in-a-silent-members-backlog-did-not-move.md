# Calls in a silent member's backlog did not move

Found as: an independent review, names-11

## How it showed

One of three members had drained or been killed. Up to 976 of the next step's 6,000 calls by `any()` ended `Unreachable` after 1.9 s, though they had never left.

## Cause

Calls were moved at a silence's first tick, and only those that waited for a handshake. Those beyond the member's window were missed.

## Fix

Every tick moves the calls that wait for the member's handshake, its congestion window or its window for pulls (rule F2).

## Test

`movable_calls_that_wait_for_a_silent_peers_window_soon_end`, in `crates/proto/src/tests/failover.rs`. Without the fix its calls took up to 1.84 s to be refused.

## Cost

A walk over a silent peer's waiting calls every 100 ms, for two seconds.
