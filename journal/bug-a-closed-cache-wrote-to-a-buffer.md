# A cache's client wrote to a buffer after it had closed

Found as: an independent review

Status: mended

## How it showed

One thread of Python was in `get_into`, and another closed the `Cache`. In 4 of 2,175 tries a value was written after `close` had returned, which says that none will be. That could spoil memory which had been given another use.

## Cause

`close` stopped the lanes. But a value of up to 8 KiB is copied into its buffer by whoever waits for it, and that may be later.

## Fix

`close` waits for a poll of a load that is under way, and each later poll fails its batch.

## Test

In `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache once_the_client_has_closed

## Cost

Two atomic operations for each poll of a load, not measured. A batch that is cut by `close` loses the hits that it had from that server so far. In Rust, `close` would hang if a buffer's method or a waker called it from within that poll.
