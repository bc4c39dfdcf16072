# A backup by `cp -al` failed a folder's pull, and a file's push

Found as: an independent review, files-9 and ops-20

## How it showed

`cp -al` or `chmod -R` on a folder that was being hashed gave `stale network file handle`, on ext4. At any time in a file's push, it gave `Changed`.

## Cause

The file's change time moved, which failed its hashing. The survey tried again only if names or lengths had changed.

## Fix

A survey hashes again, up to three times, if no name, length or time of writing has changed. For a pull, the server also begins again after any other change but a removal.

A local file whose lease stands has not been written to, so its time of change no longer counts, unless it has lost its last name. [A file without a lease was mended later](bug-a-backup-fails-the-push-of-an-unleased-file.md).

## Test

`a_backup_by_hard_links_while_a_folder_is_hashed_fails_no_pull` in `crates/transfer/tests/folders/changes.rs` failed without the fix. So did `a_backup_by_hard_links_fails_no_push_of_a_file`.
The script of files-9 missed its moment in two runs before the fix, so it proves nothing.

## Cost

The folder is hashed again.
