# On a shared folder, a pull gave an old object, and a commit replaced an archived one

Found as: an independent review

## How it showed

Two servers had one folder, one of them by a network file system. After a confirmed push through the other, a pull from that one gave the old object.
And after the other host had renamed `step` to `archive`, a commit to `step/a` replaced `archive/a`.

## Cause

[Only the object's and the draft's own names were looked up again](bug-a-push-replaced-a-later-one-on-a-shared-folder.md), and only for a push. The client still remembered the folders above them, and a pull's source.

## Fix

`refresh_path` in `name_cache.rs` has each name on a path looked up again, with those of its links and of the served folder's own path. That is done for a source, for the fence's look, as a draft is opened, and for a commit's last look.
It is skipped if the path leads to a file system that is known to be local. **It has run only on FUSE.**

A folder that another host renames after that last look still gets the file, which is a case of [an open bug](bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md).

## Test

In `crates/transfer/tests/transfers/rivals.rs`, by `cargo test -p lanebreak-transfer --test transfers shared_folder`. Both fail without the fix:

- `a_pull_from_a_shared_folder_gets_what_was_just_pushed_through_another_host`
- `a_folder_that_another_host_of_a_shared_folder_has_renamed_keeps_its_file`

## Cost

On other file systems, about four requests to the file system's server for each name on the path: a few times for a push, and for every piece of a pull. It was not timed.
A server there now calls `linkat`, which makes nothing, even if it is read-only. Elsewhere it is one `fstatfs`, and a walk of the path where a name is not found.
