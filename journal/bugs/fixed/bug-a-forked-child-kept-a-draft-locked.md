# A child of `fork` kept a draft locked

Found as: an independent review

## How it showed

A draft that had been closed could not be opened again while a copy of its descriptor was open. A child of `fork`, such as a data loader's worker, has one.
A transfer that was resumed, or that started again, would wait for its own draft for as long as the child lived, up to an hour.

## Cause

The lock belongs to the open file, and was given up only by closing.

## Fix

It is given up explicitly, by the process that took it.

## Test

`a_draft_that_is_closed_is_free_though_a_copy_of_its_descriptor_is_open` in `crates/transfer/src/disk/file_draft_tests.rs`.

    cargo test -p lanebreak-transfer --lib copy_of_its

## Cost

None. A process that is killed gives up nothing, so a child that outlives it [still kept the lock](../open/bug-an-orphan-keeps-a-draft-locked.md).

## Review

An independent review saw the test fail without the fix. It showed with real processes that a killed parent's lock stays, which has since been mended for `fork`.
