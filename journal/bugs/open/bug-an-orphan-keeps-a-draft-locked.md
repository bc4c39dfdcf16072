# The child of a killed process can keep its draft locked

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If a process is killed during a transfer to a file, and leaves a child that it made by a bare `clone`, or by `fork` just as it opened the draft or with no descriptor to spare, another transfer to that file waits for the child to end, or for an hour.

## How it showed

A process opened a draft, forked, and died. While the child lived and had not called `exec`, another transfer to that file waited for the draft, and failed after an hour. Nothing was lost.

## Cause

The lock belongs to the open file, which the child shares. A process that closes a draft [unlocks it](../fixed/bug-a-forked-child-kept-a-draft-locked.md), but one that is killed cannot.

## Fix

A handler of `pthread_atfork` closes the child's copies of the drafts as it starts (`crates/transfer/src/unshared.rs`). The lock itself is as it was.
The record locks of `fcntl` are not inherited, but they do not keep two threads apart, and are lost when the process closes any descriptor of the file.

## What is left

The handler does not reach a child that is made by a bare `clone`, or in the microseconds between the opening of a draft and its being listed. It does nothing in a child that has no descriptor to spare.
Linux has no flag that closes a descriptor on `fork`.

## Tried: a lock that only a memory map holds

The draft was opened a second time, mapped with `MADV_DONTFORK` and locked, and that descriptor was closed. No child inherits such a map, and on ext4 the test of a bare `clone` passed.

**On an overlay, as in a container, two writers then got the same draft**, and `a_fork_takes_no_draft_from_the_parent_and_no_other_descriptor_from_the_child` failed.
A map there holds the file beneath, so the lock went with the descriptor. It was undone. Using it on a list of file systems would rest the fence on what none of them promises,
and a child that is made while the second descriptor is open would keep a lock that its parent can no longer release.

A thread with a table of descriptors of its own could hold the lock too. That was not built: in a process that is killed it could end, and free the lock, before another thread's last write.

## Tried: asking who took the lock

A rival could copy the draft if the lock's taker were known to be dead. That was tried with the bare system calls. In a PID namespace, as in any container, `/proc/locks` listed neither the lock of a dead taker
nor that of a live one outside. So it would take every other container's draft for an orphan's.

## Test

`a_draft_is_free_when_its_process_has_died_though_a_child_of_that_lives` in `crates/transfer/tests/transfers/folders.rs`, and those after it. The one for a bare `clone` is expected to fail.

    cargo test -p lanebreak-transfer --test transfers -- has_died_though a_fork_

## Cost

A child cannot write to a `Draft` that its parent opened. A `fork` takes three system calls more for each open draft.

## Review

An independent review found that the handler made a thread's first `fork` wait for any `dlopen` in another thread, since its thread-local value had a destructor to register. A library that was
waiting for that `fork` would never have loaded. The value now has none, and `a_fork_does_not_wait_for_a_library_that_another_thread_is_loading` failed before that. The review reopened this entry for what is left.

A second independent review saw that test fail with the earlier handler, and found nothing more.
