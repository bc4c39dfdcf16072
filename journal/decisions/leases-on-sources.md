# A sender holds a read lease

## The problem

A file that goes back and forth through a memory map [could arrive as a mix](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md): in an earlier prototype's runs, 3 of 400 copies from tmpfs.
And a file that was half written, and still open, was sent as it was.

## The design

`crates/transfer/src/disk/lease.rs`. The kernel grants a read lease only if nobody has the file open or mapped for writing, and holds up a later writer until it is given back.
A source takes one, waits a second for writers, and checks it after every piece. Where the kernel sees all writers, that replaces the second reading. Elsewhere the sync and the second reading stay.

A lease that breaks sends a signal, by default `SIGIO`, which ends a process. And the writer waits for 45 s unless the holder lets go.

| Option | Result |
|---|---|
| `SIGURG` to the process, as the first release's brief lease did | It can reach a program's own handler, and nothing gives the lease back while a transfer is idle or over |
| A signal handler | It is the host program's to install |
| A lease for each piece only | On tmpfs a writer can map, read, write and close between two pieces, and move no time. `a_file_in_memory_that_is_mapped_only_between_its_pieces_is_not_delivered_as_a_mix` does that |
| Polling `F_GETLEASE` | It wakes an idle process, and still needs a harmless signal |
| **Chosen:** `F_SETOWN_EX` directs `SIGSTKFLT` at one thread, which blocks it and takes it by `sigtimedwait` | No other thread sees it. The thread ends with the last lease |

A server opens the file anew for each piece of a pull. On a disk the times show a writer in between. For a file in memory the server keeps the lease for 12 s, for at most 128 files,
and the pull's ticket names that lease. So a pull whose lease has gone compares its draft again.

NFS 4 and SMB answer as if there were a writer whenever they hold no delegation, so they are not asked. That list of three types, and that of three in memory, are what is left of the detection of file systems.

## What it costs

- A file that a program keeps open for writing is refused, even if it is complete. Python's `NamedTemporaryFile` and shared memory under a writable map are the common cases.
- `FIEMAP` has gone, so every second reading is a direct one. btrfs, whose device is anonymous like that of a 9P mount, is now read twice, and an overlay's second reading comes from the disk.
  A pull of 512 MiB to memory, three runs of each version in turn, in a development build on ten cores with a shared disk: from an overlay 0.87 to 1.67 s against 0.43 to 1.06 before, from ext4 0.15 to 0.48 against 0.16 to 0.69,
  and from tmpfs, which is now read once, 0.30 to 0.50 against 0.40 to 0.50. btrfs was not measured.
- A server that exports the same folder by NFS 3 keeps a file open for a few seconds after a client's last write. By reading, a transfer of it in that time is refused.
  That guess (journal-22) was wrong: the kernel's server closes such a file when a lease is asked for. A scene of `scripts/test-file-systems` shows that on Linux 6.1.
- The child of a killed sender keeps its lease, and nobody gives that back. The first writer then waits for the kernel's 45 s. That has [since been mended](../bugs/fixed/bug-a-forked-child-kept-a-killed-senders-lease.md).
