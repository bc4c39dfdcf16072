# A server with no descriptor left kept a removed key

Found as: a lead of an independent review of the operator's tools

## How it showed

A Python server had used all of its 1,024 descriptors. A key was removed from its file, and still worked 3 s later (P122, P182). The log said "keeping the old keys: ... Too many open files". With descriptors to spare the key was refused.

## Cause

Each reading opens the file, and a file that cannot be opened takes no key away. A service's file of members had the same fault.

## Fix

The limit is on a table of descriptors, and not on a process. If the open fails for that reason, a new thread leaves the table by `close_range` and reads the file (`crates/udp/src/own_descriptors.rs`). Both files are read so.

## What else was considered

- A spare descriptor that is closed just before the open. An application that is retrying `accept` would often take it first.
- Keeping the file open misses one that is replaced by a rename.
- `unshare(CLONE_FILES)` would copy every descriptor, and so keep sockets open while a read hangs.

## Test

    cargo test -p lanebreak --test api no_descriptor_left

## Cost

A thread for each reading, while the table is full. Linux before 5.9 lacks the call, and keeps the fault.
