# After a full disk, a `cp` that was run again undid a later push

Found as: an independent review of the fix for suspects-9

## How it showed

A push failed, and a later one to the same name was confirmed. A push to another name then filled the disk. The first command was run again, and replaced the later file without a word, in 3 runs of 3. On a larger disk it failed as superseded.

## Cause

A transfer that needs room removes idle drafts by the code of `lanebreak clean`, which also removes [the notes of failed pushes](bug-a-cp-that-was-run-again-undid-a-later-push.md).

## Fix

Only `clean` removes a note (`disk/room.rs`).

## Test

`a_push_keeps_its_place_though_another_has_needed_the_room_of_idle_drafts`, in `crates/transfer/tests/transfers/reruns.rs`.

## Cost

A note's hidden folder keeps its one block on a full disk.
