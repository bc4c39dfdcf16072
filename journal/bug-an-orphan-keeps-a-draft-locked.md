# The child of a killed process kept its draft locked

Found as: an independent review

Status: mended

## How it showed

A process opened a draft, forked, and died. While the child lived and had not called `exec`, another transfer to that file waited for the draft, and failed after an hour. Nothing was lost.

## Cause

The lock belongs to the open file, which the child shares. A process that closes a draft [unlocks it](bug-a-forked-child-kept-a-draft-locked.md), but one that is killed cannot.

## Fix

A handler of `pthread_atfork` closes the child's copies of the drafts as it starts (`crates/transfer/src/locked.rs`). The lock itself is as it was.
The record locks of `fcntl` are not inherited, but they do not keep two threads apart, and are lost when the process closes any descriptor of the file.

The handler does not reach a child that is made by a bare `clone`, or in the microseconds between the opening of a draft and its being listed.

## Test

`a_draft_is_free_when_its_process_has_died_though_a_child_of_that_lives` in `crates/transfer/tests/transfers/folders.rs`, and the one after it.

    cargo test -p lanebreak-transfer --test transfers -- has_died_though a_fork_takes

## Cost

A child cannot write to a `Draft` that its parent opened. A `fork` takes three system calls more for each open draft.
