# A push replaced a file that was rewritten with its length and time kept

Found as: an independent review, what was left of ops-6

## How it showed

During a push, another program overwrote the object with as many bytes and gave it the old one's very time, as `cp -p` does from a build with fixed times. The push replaced that file.

## Cause

Only the time of change shows such a write. A link or a `chmod` moves that too, and neither may fail a push.

## Fix

A file's version now has a hash of 16 samples of 64 KiB (`file_version.rs`), which is all of a file of up to a MiB. That applies on ext4 and XFS, and elsewhere to a file whose time is a whole second.
[A patch between the samples](bug-a-rewrite-with-the-same-time-escapes-the-fence.md) was still missed, and its fix has replaced the samples.

## Test

`a_push_does_not_replace_a_file_that_was_overwritten_with_its_length_and_time_kept`, in `crates/transfer/tests/transfers/operators.rs`, failed without the fix.

## Cost

A push reads up to a MiB of the old file, about seven times. A `chmod` that changes whether the server may read that file fails the push as superseded.
