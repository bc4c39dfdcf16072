# A file that another host changes and changes back through a memory map can arrive as a mix

Found as: an independent review, C5

Kind: Wrong answers

Users see: A transfer can succeed with parts of two versions of a file, if a program on another host keeps switching the file between them through a memory map. The same goes in a sandbox that only pretends to support file leases and syncs.

What to do: Write a new file and rename it, instead of changing a file that is being served. Or copy its folder with [`--version`](../../../docs/checkpoints.md#exact-versions), by the ID that its writer took.

Proof: Such writes change no timestamp that the sender can see. If the file switches in step with the sender's reads, every read returns what it would from an unchanging file that holds the mix.

Other tools: rsync reads a file once, so any write during the read can give a mix. Lanebreak reads such a file twice.

## How it showed

A stand-in for a network file system gives one version whenever the file's first half is read, and another for the second. The push succeeds with both.

## Cause

Such a write moves no time that the sender can see, and breaks no lease. Both readings agree.

## What was tried

Leases, a sync, and a second reading past the cache catch every change that is not undone in step with the readings. Waiting for the file to settle does not help, since its times do not move.
[No sender can tell this file from one at rest](../../decisions/what-no-transfer-can-see.md): a file that holds `XY`, and one that is `XX` whenever its start is read and `YY` whenever its end is, answer every request alike.
So a sender either delivers both, or refuses every long file on that file system.

## Test

An expected failure in `crates/transfer/tests/transfers/maps.rs`: `a_file_that_its_server_changes_and_changes_back_through_a_map_is_not_delivered_as_a_mix`. It needs root and FUSE.
