# On SMB, a push made a private file readable by every user

Found as: an independent review, admin-7

## How it showed

On a default mount of a Samba share, a push replaced a file of mode 0600, and one whose ACL shut a user out. On the file server both became 0744.

## Cause

Such a mount shows one mode for every file, and ignores `chmod`. The true rights are in `system.cifs_acl`, which was not copied.

## Fix

`rights.rs` copies that attribute, and fails the commit if it cannot. The review's script holds on Samba.

## Test

`on_smb_a_replacement_gets_the_old_files_acl`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix. Its share is a stand-in on FUSE.

## Cost

A user who may replace a file but not set its ACL is refused, unless a new file gets the same one. The draft has the share's usual rights until its commit.
