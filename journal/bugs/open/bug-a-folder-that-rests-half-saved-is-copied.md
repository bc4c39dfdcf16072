# A folder that rests half-saved, half-replaced or half-removed for a whole copy is delivered so

Found as: an independent review, C12, and what remains of field-1 and files-1

Kind: Wrong answers

Users see: A folder's copy succeeds with only some files of a checkpoint, or files of two, if the program that changes them one by one pauses for over a second and for the whole copy. Hosts that pull together also miss files that were added as their source died, or later. Publish a folder by renaming it.

## How it showed

A test writes one shard, copies the folder, and then writes the second. The copy succeeds.

## Cause

Nothing in a folder says that more is to come. The copy is exactly what the folder held from before its start until its commit. So is that of a mount point that was bare when the pull first saw it.

Hosts that pull together finish without their source, as the guide promises (Q101). It [warns them of a change while it lives](../fixed/bug-a-crowd-missed-files-that-came-before-its-source-died.md), and nobody can afterwards.

## What was tried

A copy waits until its folder has been at rest for a second, and looks again before its commit. That covers every save that goes on meanwhile.

## Why no fix is possible

In run A a finished folder has one shard. Its copy must succeed, after some time T. In run B the same shard is written and closed at the same moment, and its writer sleeps for longer than T before the second.
The folder is the same in both until T, and nothing in it is open, so the copy succeeds in B too. The test is run B, and without its last write it is run A. Only the writer can say that it is done, as it does by a rename.

## Test

An expected failure in `crates/transfer/tests/folders/changes.rs`: `a_folder_whose_save_pauses_for_a_whole_copy_is_not_delivered_in_part`.
