# A folder that was renamed in the instant of a commit still got the new file

Found as: an independent review

Status: mended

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

A name is all that the kernel checks. A program that, within the same instant, also puts a copy of the finished draft at the old path has that copy renamed into the old folder, and the transfer starts again.
That is a case of writing to the server's folder in that instant, [which no fence sees](../docs/transfers.md#limits).

## Test

`a_folder_that_is_renamed_after_a_commits_last_look_keeps_its_file` in `crates/transfer/src/file_draft_tests.rs`, and the three after it.

    cargo test -p lanebreak-transfer --lib file_draft

## Cost

A second rename for each file. Where a rename is a copy, as on a mounted object store, that is a second copy.
