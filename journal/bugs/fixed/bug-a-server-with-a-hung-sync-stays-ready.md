# A server whose sync hung stayed ready while its client waited

Found as: an independent review, ops-18

## How it showed

A commit's `fsync` was held for 14 s. `/readyz` gave 200 from 4 to 12 s into that (P184). With the client killed it gave 503.

## Cause

Each "busy" answer to the waiting client counts as its handler's progress.

## Fix

A server's syncs have a tracker of their own, for files and folders alike (`syncs.rs`). A sound disk can take minutes over one `fsync`, so a long file is first written back in steps of 8 MiB, each of which is progress.
So is any piece that the server reads or writes meanwhile.

## Test

`crates/python/tests/test_hung_disk.py`. Its two hung syncs failed without the fix. Its slow one must leave the server ready.

    scripts/test-python -k sync_that_hangs

## Cost

Some file systems do all the work in `fsync`, whatever came before. An otherwise idle server there is unready while one takes over two seconds.
