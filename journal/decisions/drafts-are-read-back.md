# Every draft is read back from the disk before its commit

## The problem

An independent review had `cp` confirm wrong bytes in four ways: [a failed write-back that nobody reported](../bugs/fixed/bug-a-folder-was-confirmed-after-its-write-back-failed.md),
[a restored backup](../bugs/fixed/bug-a-restored-backup-left-zeros-in-a-copy.md), [hard links](../bugs/fixed/bug-a-resume-wrote-through-hard-links.md) and [a copied parent](../bugs/fixed/bug-a-copy-of-a-folders-draft-was-committed.md).
In each, a commit trusted its memory of what it had written. Files had a rule against three of them, and folders against none.

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Keep each file open from its first write to its sync | A folder has up to 100,000. It misses a resume, and other programs' writes |
| `syncfs` on a descriptor that was opened first | It reports other programs' errors, needs Linux 5.8, and misses the same |
| Compare a file's time of change around each write | Another's write can hide within ours. On NFS each look flushes the file |
| Keep the hash of each piece of a file | Pieces overlap and have any length, so a peer would choose how much memory that takes |
| Sync, read back past the cache, and compare | Chosen. It does not depend on why the bytes are wrong |

## The design

`crates/transfer/src/disk/on_disk.rs` has the rules for both kinds of draft. A folder is compared with its manifest. A file is compared with a checksum of 16 bytes that each write updates.
Lengths and times are noted before the reading, and must be the same just before the rename.

The reading is direct, so the cache stays warm for whoever loads the copy. Where a file system does not say that its direct reads are real, the pages are dropped first.

## What it costs

Seconds for a pull over loopback to ext4, in three runs of each version in turn. Both ends shared four cores of a busy machine. "Now" includes the other fixes to transfers since 44806875.

| | 44806875 | Now |
|---|---|---|
| A file of 1 GiB | 1.1 to 1.2 | 1.4 to 2.2 |
| A folder with that file | 1.2 to 1.4 | 1.9 to 2.2 |
| 10,000 files of 4 KiB | 1.3 to 1.4 | 1.6 to 2.3 |
| 32 MiB to 24 processes at once | 1.6 to 1.8 | 2.2 to 2.5 |

A file's resume also reads its draft once more. A slower disk pays more.

## Evidence

313 copies of files and folders ran in 130 scenes, alone or up to four at once. Most scenes had a restore by `cp -a` or `tar`, `cp -al` or `hardlink` at a random moment. No confirmed copy was wrong.
37 pushes of one file were superseded by their twins. Three pulls of a folder failed during `tar x`, which removes each file before it writes it, and said that their draft had been removed.
Files and folders were also copied by hand to NFS 3, NFS 4.2, 9P and Samba under QEMU.
