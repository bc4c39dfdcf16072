# A pull failed if its folder was pruned while its server restarted

Found as: what was left of [a pull that failed whenever its folder shrank](bug-a-pull-fails-if-its-folder-shrinks.md)

## How it showed

One file was removed while the server was down, and the resumed pull failed as `Changed`, against Q96.

## Cause

Only a server's run and the numbers of its mounts told a removal from a missing volume, and neither outlasts a restart.

## Fix

A pull takes the smaller folder if that is [the very same one](bug-a-transfer-went-on-without-its-volume-in-a-container.md), and has lost an entry later than any change that the pull has seen. An old image of the disk fails the second test.
[Other smaller folders](../open/bug-a-pull-fails-if-its-folder-shrinks-in-a-restart.md) still fail.

## Test

The two tests in `crates/transfer/tests/folders/changes.rs` that end in `while_its_server_is_down_arrives_without_it` failed without the fix. `a_pull_does_not_take_an_old_image_of_its_disk_for_a_removal` pins the other side.

## Cost

Such a pull waits ten seconds, as it does without a restart.

## Since then

[A pull pins its version](../../decisions/a-pull-pins-its-version.md), and never takes a folder that has lost files. That replaced this fix and its tests.
