# A closed `Cache` kept its descriptors until it was dropped

Found as: [a test that failed by chance](../../runs/tests-that-failed-by-chance.md#a-descriptor-over-1023)

## How it showed

After `close`, a Python `Cache` or LMCache connector still had about 15 descriptors for each of its streams: 225 on 32 cores.

## Cause

Closing an endpoint frees its ports, and dropping it frees its descriptors. Python drops an object only when nothing refers to it, and a traceback may do so for long.

## Fix

`close` drops the client. Later batches miss, as they did before.

## Test

`test_a_closed_cache_keeps_no_descriptors_and_gives_misses` in `crates/python/tests/test_connector.py`. It counted 60 before.

## Cost

After `close`, `server_of` raises `Closed`.

## Review

An independent review read it for races between `close` and a batch, and found none: a batch keeps its own reference to the client.
Another undid the fix, and its test counted 16.

For a while the test waited up to 5 s for threads that were ending. Since [closing an endpoint frees its descriptors](bug-a-closed-endpoint-keeps-its-descriptors.md), it again demands that they are gone when `close` returns.
