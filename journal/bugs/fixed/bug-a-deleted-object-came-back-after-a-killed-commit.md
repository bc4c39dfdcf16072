# A deleted object came back, with the contents of a push that had failed

Found as: an independent review, drafts-4, C7 and journal-3

## How it showed

A server was killed just before a commit's rename. The object was deleted later, and a pull then gave the failed push's bytes.

## Cause

Any empty name beside a stopped commit was taken for the work of a rename that had removed its target.

## Fix

A draft's ID says whether its file system is local, where a rename does all or nothing. Such a commit gives no reason to put anything back. That covers ext4, XFS, tmpfs, btrfs, ZFS and overlays.
It still declares its intent, which keeps others from tidying its old file away. [Network file systems](bug-a-deleted-object-returns-on-a-network-file-system.md) were mended later.

## Test

In `crates/transfer/src/disk/recovery_tests.rs`:

- `an_object_that_is_deleted_after_a_commit_has_died_stays_deleted`

Each was seen to fail without the fix.

## Cost

Except on ext4 and XFS, a new draft reads the table of mounts.
