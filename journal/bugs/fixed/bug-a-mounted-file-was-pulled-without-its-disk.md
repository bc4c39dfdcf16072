# A container's mounted file was pulled from under its host's mount point

Found as: an independent review, steward-2

## How it showed

A container had one file of its host's disk mounted in its served folder, and restarted before that disk. A running `cp` and `cp -r` both succeeded with the stale file from under the host's mount point.

## Cause

A mounted file was only counted, and there are as many mounts either way.

## Fix

It is known as the top of any other mount is, by its inode, its time of birth and its file system. The file system alone would not tell two of XFS apart.

## Test

`no_pull_takes_a_containers_mounted_file_whose_hosts_disk_is_late`, in `crates/transfer/tests/folders/volumes.rs`.

## Cost

A running pull fails if its server restarts with a new version of that file mounted, [as with a new disk](../open/bug-a-transfer-takes-a-new-disk-for-a-missing-volume.md).
