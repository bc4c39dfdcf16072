# Another user's writer through a map passed for idle, since its pages were dirty

Found as: an independent review, keeper-15

## How it showed

One user mapped a file, set all of it to a start value, and then filled a part every two seconds. Six seconds in, another user sent it. All four kinds of copy exited 0 with half the parts (P147).

## Cause

A file without a lease counted as finished if its times were five seconds old. But a write to a page that is dirty already moves no time, and Linux leaves a page dirty for up to 35 s.

## Fix

If such a file is younger than 40 s, the five seconds count from the sender's own sync. After that every write faults, and moves the times.

## Test

`a_writer_through_a_map_shows_though_its_pages_were_dirty_long_before`, in `crates/transfer/tests/folders/writers.rs`, failed without the fix.

## Cost

Each transfer of such a file takes five seconds for 35 s after its last write, where it took what was left of five. A write in that time fails a push.
