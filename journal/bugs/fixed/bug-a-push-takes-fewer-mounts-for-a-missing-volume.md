# A push failed if its server came back with the same folder behind fewer mounts

Found as: an independent review, trees-12

## How it showed

A server restarted during a push, and reached the same folder without a bind mount. The push was refused for a volume that was "no longer mounted".

## Cause

[The guard against a missing volume](bug-a-push-was-confirmed-under-a-bare-mount-point.md) only counted mounts.

## Fix

A folder is now [known by its inode and its time of birth](bug-a-transfer-went-on-without-its-volume-in-a-container.md). If it is the same, the count does not matter.

## Test

`a_push_goes_on_if_its_server_reaches_the_same_folder_by_fewer_mounts`, in `crates/transfer/tests/folders/volumes.rs`, failed without the fix.

## Cost

None beyond that of the other fix.
