# The child of a killed process keeps its draft locked

Found as: an independent review

Status: open

## How it showed

A process opens a draft, forks, and dies. While the child lives and has not called `exec`, another transfer to that file waits for the draft, and fails after an hour. Nothing is lost.
Ending the child, or deleting the `.lanebreak-draft-*` file, ends the wait.

## Cause

The lock belongs to the open file, which the child shares. A process that closes a draft [unlocks it](bug-a-forked-child-kept-a-draft-locked.md), but one that is killed cannot.

## What was tried

Two cures were weighed, and neither was built. This lock is what keeps two writers from one draft, so a mistake would cost more than the wait does.

- A child does not inherit the record locks of `fcntl`. But they do not keep two threads apart, and are lost when the process closes any descriptor of the file, as a program that walks the folder does.
- A mapping with `MADV_DONTFORK` could hold the lock in place of a descriptor. But a `fork` just as that is set up would keep the lock with no way to give it up, and not every file system can map.

## Test

`a_draft_is_free_when_its_process_has_died_though_a_child_of_that_lives` in `crates/transfer/tests/transfers/folders.rs` is expected to fail.

    cargo test -p lanebreak-transfer --test transfers has_died_though
