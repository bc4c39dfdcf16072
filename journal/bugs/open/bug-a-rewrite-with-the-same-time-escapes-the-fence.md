# A push replaces a file that was rewritten with its length and time kept

Kind: Lost data
Users see: During a push, another program overwrites the object with as many bytes and gives it the old one's very time, as `cp -p` does from a build with fixed times. The push replaces that file. On NFS or an overlay, a new file that gets the old one's inode is missed too.
Found as: an independent review, what is left of ops-6

## Cause

Only the time of change shows such a write. A link or a `chmod` moves that time too, and neither may fail a push. Each commit links the old file itself.

## Attempts

[A time of birth](../fixed/bug-a-push-overwrote-an-unpacked-file.md) tells a new file from the old on ext4 and XFS.
A version could include a hash of the old file. Each claim would then read that file whole, within one call. That has not been built.

## Test

`a_push_does_not_replace_a_file_that_was_overwritten_with_its_length_and_time_kept`, in `crates/transfer/tests/transfers/operators.rs`.
