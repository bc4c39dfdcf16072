# A folder that never rests cannot be copied

Kind: Restarts, failover and the rest

Users see: A folder's copy fails if a file in it changes all the time, as a live log does. So does a copy of that file alone, if it is another user's, or on an overlay or a network file system, and is written to both in the 35 s before the copy and in its first five. Leave the file out with `--exclude`.

Found as: an independent review, last-5, trees-6, trees-10, keeper-7, keeper-8, keeper-9 and volumes-10

## Cause

Q96 says that a push fails if its folder changes, and that a pull delivers one whole version or fails. Such a folder has no version that is known to be whole. 44806875 copied it, since it neither waited for a rest nor looked again.
For the same reason it [confirmed half a checkpoint](../fixed/bug-a-folder-was-confirmed-without-its-later-files.md), which is the worse fault.

## What was tried

Logs were excused [by their behaviour, and then by their names](../fixed/bug-a-folder-with-a-live-log-cannot-be-copied.md). Each rule [gave wrong answers](../fixed/bug-a-file-with-a-logs-name-was-copied-in-part.md), and was undone.
Now the error names the file, and [`--exclude`](../../decisions/checkpoints-that-contradict-themselves.md) leaves it out.

No rule can do it. A log, and a table that is being saved by appending, are the same system calls on the same names. One is to be copied in part, and the other is not.

## Test

    cargo test -p lanebreak-transfer --test folders live_log
