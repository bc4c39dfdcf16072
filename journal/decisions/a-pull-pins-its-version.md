# A pull pins its version

## The problem

A pull [succeeded with what a paused `rm -r` had left](../bugs/fixed/bug-a-pull-takes-what-a-stopped-removal-has-left.md). Two earlier designs had each traded that against a pull that fails when one file is pruned.
Both asked what the smaller folder means, which only its remover knows.

## The design

The source holds a version's files open while anybody pulls it. A pull that has every block commits them unless the folder was written to meanwhile, which would show that the version was a save in progress.
Q96 was "a pull takes the new version". It is now "a pull delivers one whole version, or fails as `Changed`".

## The options

| For a folder that loses files | Verdict |
|---|---|
| Take the rest after ten seconds, and one more for each GiB | The design until now. A longer pause gave a wrong success |
| Always fail | [Built earlier](../bugs/fixed/bug-a-pull-confirmed-the-remains-of-its-folder.md). It is safe, but fails every pull whose checkpoint is rotated away. It is now the fallback |
| Hard links in a hidden folder | Not built. They need no descriptors and outlast a restart. But they need write access, move each file's ctime, and leak after a crash |
| Pin one version of each folder | The first trial. A second version of the same name had no pins while the first was pulled |
| **Chosen:** pin each version by itself | Up to 16 versions that their folders no longer hold stay on offer |

| Detail | Choice |
|---|---|
| More files than descriptors | None of that version is pinned. Pinning some would make the outcome depend on which file goes. A process pins a quarter of its limit, and at most 4,096 |
| When pins go | Five seconds after the last call for that version. A count of pullers would need the same timer for those that die. A puller calls each second while it works at its disk, and one that comes back has them taken again |
| Network file systems | No pins. On NFS an open file becomes `.nfsXXXX` and fails the `rm -r`, and a removal by another host ends it anyway |
| A smaller folder after a restart | Never taken. The first trial took one that had lost a file and was no smaller in bytes. That delivers remains if the lost file is empty, or a large one was added first |
| A save that goes on, and is then removed | The last look sees no folder, and would let half a save through. So a pinned version is watched by `inotify`, and is delivered without its folder only on the source's word. [A lookout missed writes](../bugs/fixed/bug-a-rename-hid-the-end-of-a-save.md) |
| Another folder takes the name | The pull keeps its version, as a push does. Otherwise it would fetch all of the old version and then all of the new |
| Pushes | Unchanged: they fail as `Changed`. The folder is the pusher's own to keep |

## What it costs

- A descriptor for each file, a watch for each file and folder, a sleeping thread for each pinned version and each pull, and up to 16 further manifests.
- A removed file's space is freed five seconds after its last pull, and its volume is busy until then.
- Taking the pins lists the folder once more.
- If a file is replaced by a rename, the pull finishes the old version before it turns to the new. Earlier it turned as soon as it met that file.
- A pull that is not pinned fails when a file is pruned. Earlier it waited ten seconds and succeeded.

Seconds for `lanebreak cp -r` in tmpfs on loopback, the best and the worst of seven runs. These are release builds, run in turn on four cores of a busy machine. The new one also sends modes and checks checkpoints.

| Folder | Pull, bcfcbf23 | Pull, now | Push, bcfcbf23 | Push, now |
|---|---|---|---|---|
| Four files of 250 MB | 1.05 to 1.86 | 1.04 to 1.87 | 1.09 to 1.63 | 1.12 to 1.53 |
| 5,000 files of 4 KiB, too many to pin | 2.95 to 3.84 | 3.04 to 4.05 | 3.01 to 3.75 | 2.99 to 3.96 |

The noise is larger than any difference.

The wait, the rule for pruning in a restart, the test for emptied subfolders and the folders' times of change have gone.
