# A push overwrote what `tar x` had put there meanwhile

Found as: an independent review, ops-6

## How it showed

Two versions of equal length came from archives with a fixed time. The second was unpacked during a push, which exited 0 and replaced it.

## Cause

A version was a file's inode number, length and time, and ext4 gives a freed number to the next file.

## Fix

On ext4 and XFS a version includes the time of birth. Elsewhere that time is missing or can change: on an overlay, the commit's own link would copy the file up. [Other rewrites that keep the time](bug-a-rewrite-with-the-same-time-escapes-the-fence.md) were mended later.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `a_push_does_not_replace_a_new_file_that_has_the_old_ones_inode_length_and_time`

Each was seen to fail without the fix.

## Cost

A replacing push fails as superseded if it moves between a disk's own host and a client of that, or if its server is upgraded to this version meanwhile.
