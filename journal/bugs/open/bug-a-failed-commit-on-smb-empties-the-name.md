# On SMB, a commit that fails leaves the object's name empty

Kind: Lost data
Users see: A file on SMB is replaced while a program has it open. The transfer fails, and the name is gone until the next transfer of that name. Both files are kept in the hidden folder, so deleting that loses the old one.
Found as: an independent review, C8

## Cause

The server refuses to replace an open file. Linux's client then removes the target and tries again, which fails too, since a removed name stays in use until its last close. Nothing can be linked back until then.

## Test

`a_commit_that_fails_on_smb_because_the_old_file_is_open_leaves_that_at_its_name`, in `crates/transfer/tests/transfers/shared_folders.rs`, with FUSE standing in.
