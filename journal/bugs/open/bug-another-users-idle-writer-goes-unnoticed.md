# A half-written file is delivered if its writer is another user's or another host's, and pauses for over five seconds

Found as: an independent review, drafts-9 (C6)

Kind: Wrong answers

Users see: A transfer succeeds with only the first part of a file, if another user or another host is still writing the file but has paused for five seconds.

What to do: Write the file under another name, and rename it when it is complete. Or copy its folder with [`--version`](../../../docs/checkpoints.md#exact-versions), by the ID that its writer took.

Proof: Linux tells only a file's owner, or a process with `CAP_LEASE`, whether the file is open for writing, and knows nothing of other hosts. To anyone else, a paused file looks like a finished one.

Other tools: rsync and rclone copy an unfinished file even when their own user has it open (tried). Lanebreak refuses that one.

## How it showed

A trainer wrote 2 of 8 MiB, and kept the file open until a push and a pull by another user had ended. Both exited 0 with 2 MiB.

## Cause

Only a lease tells whether a file is open to write. The kernel gives one only to the file's owner, or with `CAP_LEASE`, and it does not show other hosts. `/proc` hides other users' descriptors.
So an idle writer's file looks just like a finished one.

## What was tried

[Such a file must now be left alone for five seconds](../fixed/bug-a-half-written-file-of-another-user-was-confirmed.md). Any such time can be outlasted, and refusing all these files would refuse the usual case.
The wait is shorter by as much as a file server's clock is behind, and does not see writes that another host still has in its cache. Nor does it see writes through a map to pages that have stayed dirty for over 35 s. A pull whose object has been replaced twice does not wait for the third.

## Why no fix is possible

One user wrote 2 MiB and kept the file open. Another asked the kernel about it, and again once the writer had closed it:

| Question | Open | Closed |
|---|---|---|
| `F_SETLEASE` | Permission denied | The same |
| `F_GETLEASE` | None | The same |
| `flock` and `lockf` | Granted | The same |
| A new `inotify` watch | No event | The same |
| Length, blocks and both times | | The same, to the nanosecond |

So a sender that starts after the last write does the same in both cases, and it must deliver the closed file. A server that had watched the folder since before the write could know, but a `cp` cannot, and no host can know of another's.

## Test

An expected failure in `crates/transfer/tests/folders/writers.rs`: `a_file_whose_writer_pauses_for_long_is_not_delivered_in_part`. It needs root.
