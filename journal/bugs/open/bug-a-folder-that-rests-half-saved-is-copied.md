# A folder that rests half-saved, half-replaced or half-removed for a whole copy is delivered so

Found as: an independent review, C12, and what remains of field-1 and files-1

Kind: Wrong answers

Users see: If a program saves a folder file by file, and pauses for over a second and for the whole of a copy, the copy succeeds with only some files, or with files of two saves, unless the files are [a checkpoint that is visibly incomplete](../../../docs/checkpoints.md#incomplete-checkpoints). Hosts that pull together can also miss files that are added as their source dies, or later.

What to do: Save into a new folder, and rename it when it is complete. Or run `lanebreak id` after the save, and copy with [`--version`](../../../docs/checkpoints.md#exact-versions).

Proof: A folder whose writer is between two files looks exactly like a finished folder with those files. Only the writer knows that more is to come.

Other tools: rsync and rclone also copy the half-saved folder, and report success (tried).

## How it showed

A test writes one shard, copies the folder, and then writes the second. The copy succeeds.

## Cause

Nothing in a folder says that more is to come. The copy is exactly what the folder held from before its start until its commit. So is that of a mount point that was bare when the pull first saw it.

Hosts that pull together finish without their source, as the guide promises (Q101). It [warns them of a change while it lives](../fixed/bug-a-crowd-missed-files-that-came-before-its-source-died.md), and nobody can afterwards. [The rule for one whole version](../../decisions/one-whole-version.md) lists what else looks like a finished folder.

## What was tried

A copy waits until its folder has been at rest for a second, and looks again before its commit. That covers every save that goes on meanwhile.
It also [refuses a checkpoint that contradicts itself](../../decisions/checkpoints-that-contradict-themselves.md), and with `--version` takes only the save that its writer has named.

## Why no fix is possible

In run A a finished folder has one shard. Its copy must succeed, after some time T. In run B the same shard is written and closed at the same moment, and its writer sleeps for longer than T before the second.
The folder is the same in both until T, and nothing in it is open, so the copy succeeds in B too. The test is run B, and without its last write it is run A. Only the writer can say that it is done, as it does by a rename.

## Test

An expected failure in `crates/transfer/tests/folders/changes.rs`: `a_folder_whose_save_pauses_for_a_whole_copy_is_not_delivered_in_part`.
