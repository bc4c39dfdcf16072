# On SMB, a commit that failed left the object's name empty

Found as: an independent review, C8

## How it showed

On Samba 4.17, mounted from Linux 6.1 under QEMU, a file was pulled over one that a program had open. The name was then gone, and both files lay in the hidden folder.

## Cause

The server refuses to replace an open file. Linux's client then removes the target and tries again, which fails too, since a removed name stays in use until its last close.

## Fix

An open file can still be renamed. So on SMB a commit first moves the old file into the hidden folder, unless a write lease shows that nobody has it open.
The client of NFS does the same by itself, and [the protocol](../../decisions/one-commit-protocol.md) allows for that step.

## Test

`on_smb_a_rename_has_no_target_that_is_open_and_any_other_keeps_its_name_until_then`, in `crates/transfer/src/disk/file_draft_tests.rs`, on a local disk. It was seen to fail without the fix.
By hand on that Samba, replacements succeeded with a reader on the same mount and on another, and each reader kept the old contents. Without a reader the name was never seen missing.

## Cost

While the old file is open, or if the server grants no lease, the name is missing between two requests. An empty hidden folder may stay until the next commit.
