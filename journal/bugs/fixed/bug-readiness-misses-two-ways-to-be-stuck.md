# Readiness misses two ways to be stuck

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: `/readyz` stays 200 while every coroutine hangs until its deadline cancels it, or while a blocked event loop starts none of its streams.

## Cause

`crates/lanebreak/src/lanes/health.rs` takes the end of any request that had started for progress, even if the handler was only cancelled. Under a steady load, one is always being cancelled.

A stream's first call is answered by the stream layer's own runtime. The stream then waits for Python's loop, and nothing counts it there.

## Test

`test_readiness_fails_while_every_coroutine_hangs_until_it_is_cancelled` and `test_readiness_fails_while_the_loop_of_a_server_of_streams_is_blocked`, in `crates/python/tests/test_readiness.py`.

## Fix

A request that was cancelled is no progress, and Python counts the streams that wait for it. Both tests pass unchanged.
