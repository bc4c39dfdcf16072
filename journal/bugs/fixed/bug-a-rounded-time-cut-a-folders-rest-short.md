# A rounded time cut a folder's rest short

Found as: an independent review, keeper-13

## How it showed

On a file system with times in whole seconds, a shard was overwritten every half second. A pull exited 0 with shards of two checkpoints (P185).

## Cause

A time that had been rounded down was taken as exact, so a write of 20 ms ago seemed 0.92 s old.

## Fix

A file whose time of change is a whole second counts as two seconds younger, which covers FAT too.

## Test

`a_folder_is_not_copied_within_a_second_of_a_write_whose_time_was_rounded_down`, in `crates/transfer/tests/folders/times.rs`, failed without the fix.

## Cost

A copy from there may wait its second for up to two seconds longer after a write.
