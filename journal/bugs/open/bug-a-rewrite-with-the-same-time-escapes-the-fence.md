# A push replaces a long file that was patched with its length and time kept, unseen by its server

Kind: Lost data
Users see: During a push, another program changes a small part of an object of over a MiB, and gives it its old time to the nanosecond. If it does so while the server is down, from another host, or through a memory map, the push replaces that file. Beyond ext4 and XFS any such rewrite is missed, unless that time is a whole second.
Found as: an independent review, what is left of ops-6

## Cause

Only the time of change shows such a write. A link or a `chmod` moves that time too, and neither may fail a push. Each commit links the old file itself.

## Attempts

[A time of birth](../fixed/bug-a-push-overwrote-an-unpacked-file.md) tells a new file from the old, and [samples](../fixed/bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md) tell other contents, unless they differ only between the samples.

[A watch on the file](../fixed/bug-a-push-replaced-a-long-file-that-was-patched-with-its-time.md) now shows every `write` of this host's while the server runs, if the kernel grants one.

## Why no fix is possible

Kill the server just after a push has begun, before it could have read the whole old file. In run A somebody gives that file the mode that it has, as Kubernetes does when it mounts a volume. In run B somebody patches a part
that was never read, and sets the time back. Both move only the time of change, and nothing records what that part held. The push must go on in A (P61), so it does in B.

## Test

`a_patch_while_no_server_runs_gives_a_long_file_another_version`, in `crates/transfer/tests/transfers/operators.rs`.
