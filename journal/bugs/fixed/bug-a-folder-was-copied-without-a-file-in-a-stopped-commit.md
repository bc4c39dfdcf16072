# On SMB a killed commit left its name missing, and `cp -r` confirmed the folder without it

Found as: an independent review, admin-8

## How it showed

Another host had the old file open, so a commit moved it away, and was then killed. A pull of the folder exited 0 without the file. If the rename failed instead, `cp` exited 1, yet the file had the new contents.

## Cause

Only a transfer of that very name put the file back, and a folder's walk skipped every hidden folder. NFS and FUSE can leave the same state. After a failed rename, the new file's spare was put back before the old file.

## Fix

A walk fails, and says what to do, if a commit has the turn, had an old file, and no file has its name. A failed rename first puts back the file that it has moved.

## Test

`a_folder_is_not_copied_without_a_file_that_a_stopped_commit_has_moved_out_of_its_way`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix. So did `on_smb_a_rename_that_fails_leaves_the_old_file_though_that_was_moved_away`.

## Cost

The name stays missing until that file is pulled or pushed. A walk lists each hidden folder.
