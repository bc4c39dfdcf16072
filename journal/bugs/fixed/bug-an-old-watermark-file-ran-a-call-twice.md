# An old or spoilt watermark file ran a call twice, and an emptied one killed its server

Found as: an independent review, names-1, names-2, C17 and journal-5

## How it showed

A server was killed in a handler, and its file was replaced by an older copy, or had one bit cleared. Of 60 calls, 28 ran twice and 32 ran and ended *not executed*.
Cutting a running server's file to nothing killed it with SIGBUS at its next call.

## Cause

The file was a mapping of bare words. A successor believed any slot with the right name, and a store to a page that had been cut off was a fault.

## Fix

The file is written by `pwrite`, one block at a time (`crates/udp/src/lasting_file/blocks.rs`). Each write carries a serial number, a digest of the whole file, and the time by which it will be done.
A successor believes the file only if the last write's digest fits, and the kernel's time of change is no later than that write's. No copy can set that time, not even `cp -p`.
Otherwise it warns and starts with none, so the calls end *unknown*.

The time of the last write is now true, so the mode that marked an abandoned file has gone too.

The kernel's time of change can lag by one tick, 1 to 10 ms. So a copy could still pass if the copy, a call, the server's death and the restore all fell within that of the write before, or if the wall clock were set back meanwhile.

## What else was considered

| Design | Why not |
|---|---|
| A check in the watermark's own word | It finds a wrong bit, but not an old copy |
| A caller that disbelieves a watermark below a call that was acknowledged | Most calls are not acknowledged before they are answered |
| A System V segment, which nobody can copy or cut | A host has only 4,096. Those of killed servers would pile up and keep other programs, such as a database, from starting |
| A handler for SIGBUS | A library must not take a signal from its program, least of all from Go's runtime |
| A seal in the file's `mtime` | `cp -p` restores it, and a kill between the write and the seal would lose good watermarks |

## Test

    scripts/test-python -k test_watermarks
    cargo test -p lanebreak-udp lasting_file

All four cases of the first failed without the fix.

## Cost

One system call for each request that is accepted, under a lock that an endpoint's serving partitions share. A session takes 128 bytes of the file and 64 of the heap, where it took 64 of the file.
The format is new, so the first successor after an upgrade inherits nothing.

## Review

An independent review showed that the window of one tick was wider than is said above (guards-5). Under load a copy of the folder is always made within a tick of a write, and renaming the folder back leaves the file's time alone.
Seven calls of twelve ran twice. The digest now covers the file's inode, so only a restore into the same file is left to the time of change. The test is `a_copy_of_the_folder_is_not_believed_though_it_was_made_in_the_instant_of_a_write`.
