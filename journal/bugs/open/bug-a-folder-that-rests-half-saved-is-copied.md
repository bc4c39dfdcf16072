# A folder that rests half-saved, half-replaced or half-removed for a whole copy is delivered so

Found as: an independent review, C12, and what remains of field-1 and files-1

Kind: Wrong answers

Users see: A folder's copy succeeds with only some files of a checkpoint, or files of two, if the program that changes them one by one pauses for over a second and for the whole copy. Hosts that pull together also miss files that were added before their source died. Publish a folder by renaming it.

## How it showed

A test writes one shard, copies the folder, and then writes the second. The copy succeeds.

## Cause

Nothing in a folder says that more is to come. The copy is exactly what the folder held from before its start until its commit. So is that of a mount point that was bare when the pull first saw it.

Hosts that pull together finish without their source, as the guide promises. They then cannot [look at it again](../fixed/bug-a-folder-was-confirmed-without-its-later-files.md), and deliver the version that they began with. That is by reading.

## What was tried

A copy waits until its folder has been at rest for a second, and looks again before its commit. That covers every save that goes on meanwhile. No wait covers all pauses.

## Test

An expected failure in `crates/transfer/tests/folders/changes.rs`: `a_folder_whose_save_pauses_for_a_whole_copy_is_not_delivered_in_part`.
