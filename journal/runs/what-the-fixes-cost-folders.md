# What the fixes cost a folder's copy

Seconds for `lanebreak cp -r` to pull over loopback, from ext4 to ext4. The two release builds ran in turn, three times each, with a new server each time.
All processes shared four cores of a very busy machine, so only the ratios mean much.

| Folder | 44806875 | Now | Ratio of the medians |
|---|---|---|---|
| One file of 1 GiB | 6.1, 6.1, 6.0 | 8.5, 7.8, 7.9 | 1.3 |
| 10,000 files of 4 KiB | 6.1, 5.5, 5.6 | 9.0, 7.8, 6.3 | 1.4 |
| 32 MiB, to 24 processes at once | 5.2, 4.7, 5.3 | 6.3, 6.2, 4.6 | 1.2 |

The sources were at rest. One that has just changed waits a second more, or five if it cannot be leased.
