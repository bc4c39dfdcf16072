# A folder that is renamed in the instant of a commit still gets the new file

Found as: an independent review

Status: open

## How it showed

A server's `rename` was held back with `strace`, and its folder was renamed meanwhile. The push then replaced the file under the folder's new name, as if it had committed first.
It is what remains of [the server that followed its renamed folder](bug-a-server-followed-its-renamed-folder.md). The gap is some microseconds, unless the process is paused in it.

## Cause

A commit looks where its path leads, and then renames within the folder that it has open. Those are two system calls.

## What was tried

Nothing was built. The rename itself would have to look the path up, and these ways were weighed:

| Way | But |
|---|---|
| Naming the draft by its whole path | The path may by then lead to another push's unfinished draft, which has the same name |
| First giving the draft a random name | That frees the name whose lock keeps rival pushes out |
| Exchanging the two files, looking again, and changing back | Meanwhile a rival takes the old file for a draft that was left over |
| Naming it by its whole path, through a second link or an empty folder with a random name | **This may work, and is still to be tried.** A crash leaves that name behind, and not every file system has links |

## Test

`a_folder_that_is_renamed_after_a_commits_last_look_keeps_its_file` in `crates/transfer/src/file_draft_tests.rs` is expected to fail.

    cargo test -p lanebreak-transfer --lib last_look

## Cost

None.
