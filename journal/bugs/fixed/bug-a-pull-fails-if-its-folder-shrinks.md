# A pull failed if its folder shrank, where it should take the new version

Found as: the cost of [the fix of files-1 and ops-2](bug-a-pull-confirmed-the-remains-of-its-folder.md)

## How it showed

One file was removed during a pull, or a much smaller folder was renamed to the name. The pull failed as `Changed`, against Q96. The audit's scene `trees` complained of it too.

## Cause

A folder that is being removed, or a mount point without its volume, looks like a smaller version. So a pull took none.

## Fix

`folders/origin.rs` tells the three apart.

- **A missing volume** comes with a restart of the server, or with a change of the mounts that the folder is on. A listing now says both, and then the pull fails as before.
- **A removal** goes on. The pull waits ten seconds, and one more for each GiB that has gone, and begins that wait again at each change. A folder with no bytes left is never taken.
- What lasts through that is the new version.

A pull [still fails if its folder shrinks in a restart](../open/bug-a-pull-fails-if-its-folder-shrinks-in-a-restart.md).

## Test

`a_folder_that_is_replaced_by_a_much_smaller_one_during_a_pull_arrives_as_that` and `a_folder_that_has_lost_a_file_for_good_arrives_without_it`, in `crates/transfer/tests/folders`, failed without the fix.
`a_pull_does_not_take_a_folder_whose_volume_is_unmounted_under_a_live_server` pins the mounts.

Two tests of files-1 removed one file for good, and demanded `Changed`, which is this bug. Their removal now goes on after a pause of seven seconds, and they demand the same.
The scripts of files-1, ops-2, copies-2, copies-6 and last-4 still hold.

## Cost

Such a pull takes ten seconds longer. An `rm -r` that is stopped for longer leaves [a folder that rests half-removed](../open/bug-a-folder-that-rests-half-saved-is-copied.md), which a running pull now takes, as a new one always did.

## Since then

[A pull pins its version](../../decisions/a-pull-pins-its-version.md), and never takes a folder that has lost files. That replaced this fix and its tests.
