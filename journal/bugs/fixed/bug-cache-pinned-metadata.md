# Values that came with metadata made a cache hold memory without bound

Found as: storage-4

## How it showed

A cache of 16 MiB was sent 120 values of 64 KiB, each with 7 MiB of metadata. It grew by 862 MiB, and counted 7 MiB.

## Cause

A body that comes with metadata is a slice of the buffer of the whole message. The cache kept the slice, and worked out its buffer from the
body's length. Even empty metadata adds 64 bytes, which can double a buffer.

## Fix

Memory is charged by what it pins. A request tells the size of its buffer (`RequestExt::pinned_bytes`), and the cache charges for that, or
copies the value out if it fills less than seven eighths of it. For other handlers, such as the one that echoes a ping, `Request::into_body`
copies a body that is shorter than its envelope. Transfers already copy each piece into their draft.

## Test

`a_value_that_came_with_metadata_is_not_left_in_the_larger_buffer` in `crates/cache/src/server/tests.rs`, and
`a_body_that_is_kept_does_not_pin_longer_metadata` in `crates/lanebreak/tests/api/metadata.rs`:

    cargo test -p lanebreak-cache --lib came_with_metadata
    cargo test -p lanebreak --test api does_not_pin

## Cost

One copy of such a value or body; not measured. Calls without metadata are as before.

## Review

An independent review compared the charge with the sizes that the pool of buffers gives, by reading, and found them equal. It checked the two
unit tests that follow the new signature of `Entry::new`: they assert what they did.
