# A folder that is renamed in the instant of a commit can still get the new file

Found as: an independent review

## How it showed

A server's `rename` was held back with `strace`, and its folder was renamed meanwhile. The push then replaced the file under the folder's new name, as if it had committed first.
It is what remained of [the server that followed its renamed folder](bug-a-server-followed-its-renamed-folder.md). The gap was some microseconds, unless the process was paused in it.

## Cause

A commit looked where its path led, and then renamed within the folder that it had open. Those were two system calls.

## Fix

The rename names the draft by its whole path, so the kernel looks and replaces in one call, as it does for `mv`. A folder that is renamed during that call counts as renamed after it.

Just before, the draft gets a name that ends in its folder's inode number, so the path cannot lead to another push's draft. A rival keeps out while either name is locked, and resumes from either.
The destination is still a descriptor, so a switched link cannot send the file elsewhere.

| Not chosen | Because |
|---|---|
| A second link | A crash would leave a draft that is the object, and not every file system has links |
| A path through an empty folder with a random name | A link in its place would lead to another folder's draft |
| Exchanging, looking, and changing back | It cannot tell a folder that was renamed just before from one that was renamed just after |

If the whole path is closed to the process (too long, forbidden, or through a newer mount of the same folder), it looks again and takes the longest part that is open.
So [a server that may not look](bug-a-server-that-cannot-look-misses-a-mount.md) keeps the gap for the folders that it cannot see.

A folder may also be renamed and copied back within that instant, finished draft and all. So the rename runs on a thread that Landlock forbids to move a file between folders (`same_folder.rs`).

Landlock needs Linux 5.13. It is not tried under a seccomp filter, as in Docker, since a filter may kill the process for it, and cannot be read.

## What is left, and why no fix is possible

Without Landlock, a folder that is both renamed and copied back in that instant has its file replaced by the draft's copy. The transfer is not confirmed, and the copied folder has the old file.
Whoever may switch a link on the path could plant such a copy on purpose.

A plain `rename` checks names alone, and a copy has the same names. Giving its destination by path too would let a switched link send the file to any folder.

On a network file system, a folder that another host renames in that instant has its file replaced too, and the transfer is confirmed. The client finds the folder by the names that it remembers, and gives its server only the folder's handle.
[Looking the path up again](bug-a-shared-folder-was-found-by-remembered-names.md) narrowed that from a minute to the time since the last look. `a_folder_that_another_host_of_a_shared_folder_renames_in_the_instant_of_a_commit_keeps_its_file`
in `crates/transfer/tests/transfers/rivals.rs` is expected to fail.

## Tried: putting the old file back

A commit still has the old file open. So one that found its folder gone after the rename copied that file back, or removed the new one if there had been none, and failed.
That saved the file in both tests that are expected to fail. A second independent review removed it, since it did harm of its own:

- **It lost data where nothing had gone astray.** If the rename cannot check the whole path, a folder that goes just after it looks like one that went just before.
  A host that saw the new file, edited it and archived the folder was left with the old file, or with none. A look at the file's times would narrow that, but not spare a program that has it open.
- **It let others read the old file.** A server that could not give the copy its group gave the same permissions to its own. Each copy also began with the permissions of a new file.
- It could not help after a crash or on a full disk, so the bug stayed open all the same.

`a_file_that_its_host_edits_and_archives_as_soon_as_it_appears_stays_as_the_host_left_it` failed with it.

## Tried: keeping a link to the old file

A commit linked the old file under a hidden name, and renamed that back only if its own draft was still there after the rename, which proves that a copy had been renamed.
The test without Landlock passed. But the archive has the new file meanwhile, and an edit that its host made just then was lost. A crash there would leave the file replaced,
and a crash in any commit would leave the old file's space taken. It was undone.

## Tried: asking a child whether the filter allows Landlock

Under a seccomp filter, a child made with `CLONE_VM | CLONE_VFORK` tried Landlock's calls first, and the commit used them only if that child lived. Under a filter that allows them the folder
kept its file, and under one that kills for them only the child died. But a filter that kills for `clone`, and allows threads, then ended the whole process in a commit that had worked.
Before Linux 5.16 the child's death could also take its parent with it, and a child with memory of its own means copying a large process. It was undone.
It would mend this under filters that allow both, if a process could tell that it has one.

## Test

`a_folder_that_is_renamed_after_a_commits_last_look_keeps_its_file` in `crates/transfer/src/disk/file_draft_tests.rs`, and those after it. The one whose name ends in `may_not_use_landlock` is expected to fail.

    cargo test -p lanebreak-transfer --lib file_draft

## Cost

A second rename, and a thread for an instant, for each file. Where a rename is a copy, as on a mounted object store, that is a second copy.

## Review

An independent review saw the test fail without Landlock's thread. It killed rival processes some 3,000 times as they committed one file, on tmpfs, an overlay and a bind mount of ext4:
no reader saw a mix, and no finished draft outlasted the next commit. Commits also work without root and with no thread to spare.
2,000 small files took 0.21 to 0.37 s on tmpfs, against 0.09 to 0.13 without the thread. On ext4 both took 2.2 to 2.9 s.

It found that a commit which was cancelled in its sync left its draft under the second name. Where a folder's number changes between mounts, as on FAT, that
was never resumed or removed. Such a draft now keeps its first name. One whose commit ends between the two renames can still be left there, and is safe to delete.

## Closed

All of the above is of the first release.

By [one commit protocol](../../decisions/one-commit-protocol.md). The old file has a second name until the new one is seen at the path. If it is not seen there, the old file stays in the
renamed folder as `lanebreak-replaced-ID`, and the transfer fails as `Displaced`, naming it. Landlock has gone, and so has the rename by the whole path: a folder that is renamed in that instant on this host
now gets both files too, where it used to keep only its old one.

Tests: `a_folder_that_is_renamed_and_copied_back_after_a_commits_last_look_keeps_its_file`, `a_folder_that_another_host_of_a_shared_folder_renames_in_the_instant_of_a_commit_keeps_its_file`, and `scripts/test-file-systems`.
