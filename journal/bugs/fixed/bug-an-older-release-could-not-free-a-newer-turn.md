# After going back to 44806875, a killed commit blocked its name

Found as: an independent review, admin-5

## How it showed

A new `cp` was killed in its commit on tmpfs. Each run of the old one then said that a host had stopped in a commit.

## Cause

A draft's name marked a local file system in its part for the mount, so the old code took it for another host's.

## Fix

The mark is now the first letter of the random part, of which the old code checks only the length.

## Test

`a_draft_in_shared_memory_names_its_mount_as_earlier_releases_do`, in `crates/transfer/src/disk/file_draft_tests.rs`, failed without the fix.

## Cost

A name has 60 random bits, and not 64.
