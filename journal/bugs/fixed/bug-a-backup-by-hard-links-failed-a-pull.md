# A backup by `cp -al` failed a pull

Found as: an independent review, files-9

## How it showed

`cp -al` or `chmod -R` on a folder that was being hashed gave `stale network file handle`, on ext4.

## Cause

The file's change time moved, which failed its hashing. The survey tried again only if names or lengths had changed.

## Fix

A survey hashes again, up to three times, if no name, length or time of writing has changed. For a pull, the server also begins again after any other change but a removal.

## Test

`a_backup_by_hard_links_while_a_folder_is_hashed_fails_no_pull` in `crates/transfer/tests/folders/changes.rs` failed without the fix.

## Cost

The folder is hashed again.
