# `cp` confirmed a quarter of a file whose writer, another user, had paused for a moment

Found as: an independent review, drafts-9 (C6)

## How it showed

The trainer had written 2 of 8 MiB, and kept the file open. A push and a pull each exited 0 with 2 MiB, within 0.3 s.

## Cause

The kernel gives no lease on another user's file, and one on a network file system shows no other host's writer. Two readings of an idle file agree.

## Fix

Such a `Source` says when it will have gone unwritten for five seconds. Pushes and pulls, of files and of folders, wait for that before their commit, and then look at the file again. The options are in [the decision](../../decisions/when-a-source-is-finished.md).

This covers pauses of under five seconds. The review's script has a writer that waits until both copies have ended, so it still shows [the rest of the bug](../open/bug-another-users-idle-writer-goes-unnoticed.md). A copy of the script whose writer pauses for three seconds was used instead.

## Test

`a_file_whose_writer_goes_on_after_a_pause_is_pulled_whole_and_fails_its_push` in `crates/transfer/tests/folders/writers.rs` failed without the fix. `a_file_that_is_replaced_too_often_to_settle_is_delivered` guards what worked before.

## Cost

Such a file arrives no sooner than five seconds after its last write. That includes an object that has just been pushed to a folder on NFS. The bytes move during the wait, so a longer transfer loses nothing.

## Review

An independent review (copies-11) filled a file on an overlay through a map, and got 1 MiB of 8. The fix had trusted an overlay's lease. Files there now settle too, so a file that has just been written in a container's own file system waits five seconds.
`a_file_on_an_overlay_that_is_still_being_filled_through_a_map_is_not_delivered` failed before that.
