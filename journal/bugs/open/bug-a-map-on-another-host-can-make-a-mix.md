# A file that another host changes and changes back through a memory map can arrive as a mix

Found as: an independent review, C5

Kind: Wrong answers

Users see: A transfer succeeds with parts of two versions, if its file goes back and forth between them through a memory map on another host, or in a sandbox that fakes leases and syncs. Publish files by renaming them.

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
