# A `cp` that was run again, as its error advised, undid a later push

Found as: an independent review of 0e476101, suspects-9

## How it showed

A push failed, a later one to the same name was confirmed, and the first command was run again. It replaced the later file.

## Cause

Only the pusher's process kept the push's claim, so each run was a new push.

## Fix

The server notes the claim of a `cp` beside its draft, by the inode, length and time of the pusher's file (`disk/push_note.rs`). A run that finds the note keeps that place, and the note goes once a run has succeeded or been told that it is superseded.

| Option | Verdict |
|---|---|
| Keep the claim in the draft | The later push takes that draft over, or removes it |
| A file in the pusher's home | A job that is retried in a new container has lost it |
| Remove the note in the commit | A run whose commit's answer was lost would be a new push again |
| An extended attribute of the folder | NFS 3 has none |
| **Chosen:** an empty file in the hidden folder, with the claim in its name | It needs no sync and no block |

A program's `push` is still a new push, and has `resume`. So is a `cp` to a `MemoryStore`, or of a new copy of the file.

## Test

`crates/transfer/tests/transfers/reruns.rs`, and `a_push_that_is_run_again_does_not_replace_a_later_one_until_it_has_said_so` in `lab/cli/tests/operating/copying.rs`.

## Cost

Two more short calls in each `cp` of a file to a server. A `cp` that is never run again leaves its hidden folder, with one empty file, until `lanebreak clean`.
