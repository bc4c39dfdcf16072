# Git's rule tells whether a push's target has changed

## Problem

A push must not replace a file that another program has rewritten meanwhile, and should not fail because a backup has linked that file or a mount has set its mode.
A rewrite that keeps the length and the time moves only the time of change (ctime), as those harmless steps do. [Some such rewrites were lost](../bugs/fixed/bug-a-rewrite-with-the-same-time-escapes-the-fence.md).

## Options

| Option | Result |
|---|---|
| 16 samples of 64 KiB in the version, and an `inotify` watch | This was bcfcbf23. It missed a patch between the samples that came from another host or while the server was down, and failed a push after a `touch` |
| The ctime in the version | Not built. Every link fails the push, even that of its own killed commit. A draft's version could not be known before its rename, which a role that may only push relies on |
| A hash of the whole file in the version | Not built. A claim would take minutes, and leave the order of two pushes open for that long |
| Git's rule, with the ctime and the checksum in the claim | Not built. A push that is shorter than the reading has no checksum when its commit links the file, and a role that may not pull would learn the checksum |
| Git's rule, with the ctime beside the claim and the checksum beside the draft | Chosen |

## Design

The version still orders pushes, and has the inode, time of birth, length and time of writing. `baseline.rs` guards the contents.

- The server reads the old file while the new one arrives, and stores its checksum in the hidden folder. The pusher keeps the ctime.
- If the ctime has moved by the commit, the file is read again and must have that checksum. With no checksum the push fails as `Superseded`.
- A commit waits for the first reading, since its own link moves the ctime. Otherwise a restart at that point would fail a push that had no rival.
- A file of up to 16 MiB is read at once, and always read again. That also finds a write through a map, and one in the same tick as the last.
- A write through a map moves no time while its page is dirty, and in tmpfs a page stays dirty. So a longer file on ext4 or XFS is synced before its first reading, after which the next such write faults and moves its times.
  On every other file system, and in a draft that has been reopened, it is always read again.

The ctime travels in fields that bcfcbf23 ignores, so a claim still has 25 bytes, and either end may be older. For an older pusher the stored checksum supplies the ctime.
A claim of a bcfcbf23 server names its file with samples. They are computed only to accept such a claim, and can go with the next release. Claims of 44806875 over a file are no longer accepted.

## Wrong guesses

At first a long file was read again only if its ctime had moved, as Git does. That lost a write through a map, which the samples of bcfcbf23 had caught if it hit one.
A lease could spare the second reading in tmpfs. It was not built: for the whole push it would fail a program that opens the file with `O_NONBLOCK`, as `truncate` does.

The second reading first went through the page cache. A FUSE client keeps its pages while the time of writing stays, so it read the old bytes, and the patch was lost. Both readings of a shared file now bypass the cache.

## Cost

- A push that replaces a file reads that file twice, or once if it is long and on ext4 or XFS. A small push over a huge file lasts as long as that reading.
- A link, a `chmod` or a `touch` fails the push if it comes before the first reading has ended, or if the server may not read the file. On bcfcbf23 a link or a `chmod` did not.
- One thread for each long file that is being read. The commit waits for a second reading, so on a local file system that uses a thread for each core.

Seconds for `lanebreak cp FILE 127.0.0.1:7400/NAME` of 1 GB, in tmpfs. These are release builds, run in turn on four cores of a busy machine, so a difference of 0.3 s between two runs means nothing.

| Over an existing file | Six runs | Median |
|---|---|---|
| bcfcbf23 | 1.43, 1.57, 1.32, 1.34, 1.37, 1.71 | 1.40 |
| The second reading on one thread | 1.91, 1.80, 1.56, 1.72, 1.81, 2.16 | 1.81 |
| On four threads, as now | 1.65, 1.58, 1.44, 1.68, 1.97, 2.23 | 1.67 |

In four earlier runs bcfcbf23 took 1.43 to 1.92, and the present design 1.39 to 2.35. A push to a new name took 1.36 to 1.58 and 1.34 to 1.76, and a pull 1.26 to 2.07 and 1.26 to 1.56.
No disk and no network file system was timed. On the latter both readings cross the network.

A write that moves no time, and comes before that sync or the first reading of its page, [is still missed](../bugs/open/bug-a-mapped-write-as-a-push-begins-is-replaced.md).
