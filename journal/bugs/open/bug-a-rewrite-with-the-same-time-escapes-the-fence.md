# A push replaces a long file that was patched with its length and time kept

Kind: Lost data
Users see: During a push, another program changes a small part of an object of over a MiB, and gives it its old time to the nanosecond. The push replaces that file. Beyond ext4 and XFS any such rewrite is missed, unless that time is a whole second.
Found as: an independent review, what is left of ops-6

## Cause

Only the time of change shows such a write. A link or a `chmod` moves that time too, and neither may fail a push. Each commit links the old file itself.

## Attempts

[A time of birth](../fixed/bug-a-push-overwrote-an-unpacked-file.md) tells a new file from the old, and [samples](../fixed/bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md) tell other contents, unless they differ only between the samples.

Only a hash of every byte would show the rest. It would have to be taken before the push has its place among its rivals, and again within the commit's turn, which others give up after five seconds.
So it cannot be had for a file that takes longer to read. And a patch during that first reading would be taken for the old file.

## Test

`a_push_does_not_replace_a_long_file_that_was_patched_with_its_time_kept`, in `crates/transfer/tests/transfers/operators.rs`.
