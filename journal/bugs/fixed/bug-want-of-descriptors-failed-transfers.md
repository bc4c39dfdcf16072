# A want of file descriptors failed transfers

Found as: storage-12

## How it showed

With `ulimit -n 1024`, 256 pushes and 24 peers that pulled from a slow disk, half of the pulls were refused with "Too many open files".

## Cause

A server's own bounds need more than 1,024 descriptors, and `EMFILE` was final.

## Fix

A request that finds no descriptor is told "busy", and a pull to a file waits likewise. A draft is opened only while 48 (or 4, for a process's only draft) are to spare, so that drafts cannot starve each other's writes and commits. Those wait for a descriptor, and after 2 s close their
draft and begin again. The commands that serve raise their soft limit.

## Test

`transfers_wait_for_file_descriptors_at_either_end` and `a_commit_waits_for_a_file_descriptor` in `crates/transfer/tests/transfers/load.rs`:

    cargo test -p lanebreak-transfer --test transfers file_descriptor

## Cost

A process with fewer than 48 descriptors to spare has one draft open at a time.
Opening a draft takes about a hundred more system calls; not measured.

## Review

An independent review ran ten pushes and ten pulls to files, of 3 MB each, three times, while the process's limit changed every few
milliseconds between none, a few and a hundred to spare, and once stayed at none for 2.5 s. All succeeded, with the right bytes.
