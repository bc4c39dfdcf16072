# A push failed if its target was given the time that it had

Found as: an independent review of [the watch on a file](bug-a-push-replaced-a-long-file-that-was-patched-with-its-time.md)

## How it showed

`touch -m -r f f` on a file that a push was replacing failed that push as `Superseded`.

## Cause

The kernel reports a write, and the setting of that one time, as the same event. Only the file's contents tell the two apart.

## Fix

The watch is gone. By [Git's rule](../../decisions/gits-rule-for-a-changed-file.md) the file is read again, and the push goes on if it has the same checksum.

## Test

`a_push_replaces_a_file_that_was_only_given_the_time_that_it_had`, in `crates/transfer/tests/transfers/operators.rs`, was the expected failure.

## Cost

Nothing beyond that rule's. A `touch` still fails the push if it comes before the server has read a file of over 16 MiB once.
