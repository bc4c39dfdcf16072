# When a source counts as finished, and as unchanged

## The problem

Copies succeeded with [the remains of a folder](../bugs/fixed/bug-a-pull-confirmed-the-remains-of-its-folder.md), with [half of a save](../bugs/fixed/bug-a-folder-was-confirmed-without-its-later-files.md),
and with [a quarter of another user's file](../bugs/fixed/bug-a-half-written-file-of-another-user-was-confirmed.md). Each was a state that the source really had for a moment, so no hash could show the fault.

## The design

| Question | Owner | Rule |
|---|---|---|
| Is a file finished? | `Source` | A lease says so. Without one that shows every writer, five seconds without a write |
| Is a folder finished? | `Tree::survey` | Its files are, and nothing in it has changed for a second |
| Is it unchanged? | `Tree::is_still`, after the draft's sync | The same names and versions, or else the same hashes |
| Is a change a new version? | `are_remains` | Not if entries have gone, and nothing is new or most bytes have gone too |

## The options

Only the chosen ones were built. The others lost by argument.

| For a file without a lease | Verdict |
|---|---|
| Refuse it | A server that runs as its own user is the usual case |
| Find its writer in `/proc` | Other users' descriptors are hidden, and other hosts have none there |
| Sleep as the file is opened | A server opens it within a call of two seconds, and the wait would add to every transfer |
| Trust a file whose time of change is later than its last write, as after a rename | `chown` on a half-written file looks the same, and a quick rename does not |
| **Chosen:** the sender says how long the file still has to settle, and the transfer waits for that before its commit | The bytes move meanwhile. A time in the future costs five seconds, and no more |

Five seconds and one second are judgements, and were not measured on trainers. An object that is replaced every second would never settle, so a pull stops waiting after two replacements.
A file that grows for ever would take each attempt further, so a pull ends after eight versions.

| For a folder that has only lost files | Verdict |
|---|---|
| Take it after a quiet time | `rm` of a huge file, a stopped `rm`, or a late mount outlasts any such time, and the result is a wrong success |
| Take it if it is another inode | Built first. A bare mount point is another inode too |
| **Chosen:** follow the user's name elsewhere, or fail | A deliberate removal of one file costs a second run |

## What it costs

Seconds for `lanebreak cp -r`, from ext4 to tmpfs over loopback, in release builds on four cores of a very busy machine. Three runs of each in turn.
"After" has all that was mended in transfers at that time, including the reading back of drafts.

| Copy | 44806875 | After |
|---|---|---|
| Pull one file of 1 GiB | 1.37, 1.30, 2.96 | 1.59, 1.52, 3.19 |
| Push it | 1.40, 1.35, 3.62 | 1.59, 1.67, 3.33 |
| Pull 10,000 files of 1 KiB | 0.63, 0.63, 1.34 | 1.16, 1.13, 2.02 |
| Push them | 0.62, 0.62, 1.29 | 1.03, 1.09, 2.14 |
| 24 hosts pull 32 MiB | 1.91, 1.99, 2.75 | 2.09, 2.25, 3.74 |

These sources were at rest. Under QEMU, a push and then a pull of a file that had just been written to NFS took 10.8 s.

## Logs and smaller folders

These rules refused [a folder with a live log](../bugs/fixed/bug-a-folder-with-a-live-log-cannot-be-copied.md), and [one that had really shrunk](../bugs/fixed/bug-a-pull-fails-if-its-folder-shrinks.md). Both had worked.

| For a log | Verdict |
|---|---|
| Copy between two lines, as 44806875 did | With a last look, only a copy that is shorter than the gap succeeds |
| Ignore whatever is appended | A shard that is saved by `>>` arrives in part, and one last line of an index is missed |
| Ignore one file that keeps changing | A shard that is rewritten in place by parts arrives as a mix |
| Closed text that gains few lines, and still does after five seconds | Built first, since names seemed too crude. A review then had it confirm 30% of a table, and fail on a line every 7 s |
| Closed text that is named like a log | Built second. It [confirmed a part of `metrics.csv`](../bugs/fixed/bug-a-file-with-a-logs-name-was-copied-in-part.md), and narrowed Q96 |
| **Chosen:** a line is a change like any other | No promise says that such a copy succeeds, and Q96 says that the push fails |

For a smaller folder, the quiet time that lost above has won after all. The argument against it was that a late mount or a slow `rm` outlasts any time. But a mount shows by itself, and the time to free a file follows its size. That leaves a stopped `rm`,
whose remains a pull that begins a second later takes anyway. Failing every deliberate removal for its sake broke a promise.
[Pinning the version](a-pull-pins-its-version.md) later replaced that quiet time.
