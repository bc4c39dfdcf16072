# An image with fixed times was pulled as the last one

Found as: an independent review, keeper-5 and keeper-17

## How it showed

Two versions of a model were squashfs images with the same names, lengths and times. The second was mounted in place of the first, and its pull exited 0 with the first. So it did on a FUSE mount that keeps no time of change.
A file's pull confirmed a mix when a link was switched between two such images of ext4.

## Cause

A server hashes a folder again only if an inode, a length or a time has moved. The puller had every block of the old manifest beside its destination, so nothing was read at the source.

## Fix

Times vouch for a file only if its time of change is no whole second, and on FUSE only if that differs from its time of writing (`Source::has_own_times`). A folder with any other file is hashed at each look.
A file whose time of change is a whole second is read twice, as one without a lease is.
Comparing mounts would not have done, since older kernels use their numbers again.

## Test

`an_image_with_the_last_ones_inodes_lengths_and_times_is_a_new_version`, in `crates/transfer/tests/folders/times.rs`, fails without the fix, and so does the test after it. The review's scripts showed before it, and hold now.

## Cost

A copy of such a folder hashes it four times: twice at its start, and twice before its commit. Hosts that ask together share those.
