# On a network file system, a deleted object returned after a killed commit

Found as: an independent review, what was left of drafts-4, C7 and journal-3

## How it showed

A host was killed just before a commit's rename on NFS, SMB or FUSE, and the object was then deleted. The next pull or push put the killed push's file there.
It had been [mended only on local file systems](bug-a-deleted-object-came-back-after-a-killed-commit.md).

## Cause

Those clients may remove a rename's target and then fail. So an empty name beside a stopped commit was taken for that commit's work, and its spare was put in place.

Two histories leave the same names and files: the client removed the target and died, or it died and a user removed the target. The removal and the rename are one system call, so the commit can record nothing between them.

## Fix

No reader guesses any more.

- A pull that finds such a name waits a second for the rename. It then fails with an error that names the old file, and the folder to remove if the object was deleted.
- A push replaces the spare without putting it at the name first, and takes its rights.
- A file is still put back where the commit itself has recorded that it emptied the name. The record is then removed, so a later deletion lasts.

A commit whose own rename fails still refills an empty name before it answers.

## Wrong guesses

This was held to have no fix, since failing the pull would lose a confirmed object. But both files stay on the disk, and the name was already empty for every program but ours.

Putting the file back while the draft is locked was considered, and not built: a dead host's lock lasts for its lease on NFS 4, and until its reboot on NFS 3.

## Test

In `crates/transfer/tests/transfers/shared_folders.rs`, each seen to fail without the fix:

- `an_object_that_is_deleted_while_a_commit_on_a_network_file_system_has_stopped_stays_deleted`
- `a_pull_neither_finds_nor_misses_an_object_that_a_killed_commit_may_have_removed`
- `the_push_after_a_killed_commit_never_shows_that_ones_file_and_keeps_its_rights`

A test in `turns.rs` did the same to the folder as the first of these, and demanded that the file return. It is replaced by the second, and by
`a_pull_finds_a_file_that_a_slow_commit_has_moved_out_of_its_way`, which fails without the wait.

## Cost

If a host dies between its client's removal and its rename, pulls of that name fail until somebody pushes it or copies the old file back. So they do while a host is paused there for over a second. That is [an open bug](../open/bug-pulls-fail-after-a-host-dies-within-a-rename.md).
