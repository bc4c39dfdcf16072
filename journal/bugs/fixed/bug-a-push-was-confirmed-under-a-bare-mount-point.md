# A push that waited out a restart was confirmed under a bare mount point

Found as: an independent review, admin-14

## How it showed

A server was killed during a push, and was back before a volume. `cp` exited 0, and the mount then hid the file.

## Cause

The push made its folders again, and the fence took the object for removed. A folder's push did the same.

## Fix

Each attempt of either kind asks how many mounts lead to its name, the served folder's own among them (`volumes.rs`). It fails if there are fewer than before.
The folder's identity would not do, since a push follows its path when a folder is replaced.

## Test

`no_push_goes_on_under_a_bare_mount_point`, in `crates/transfer/tests/folders/volumes.rs`, failed without the fix.

## Cost

One more round trip for each push. One that begins only after the restart cannot know.
