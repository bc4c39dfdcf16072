# A pull synced no folder above its own

Found as: an independent review of 0e476101, ops-1

## How it showed

On btrfs, a folder was renamed or a link was switched, and a pull into that path succeeded. After a loss of power the path had the old file, or none.

## Cause

Only a push synced the folders on its path. It also missed those above a link's target.

## Fix

Pulls and pushes sync every folder that the path names, and those above any of them, up to the served folder or the top of the mount (`disk/place.rs`).
A folder that may not be read has its whole file system synced, unless it has not changed for ten minutes.

## Test

`a_pull_syncs_the_folders_on_its_path_and_those_above_the_target_of_a_link`, in `crates/transfer/src/disk/file_draft_tests.rs`.

## Cost

One more `fsync` in each pull for each folder above its destination.
