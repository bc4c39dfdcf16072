# A cancelled transfer replaced its file afterwards

Found as: second-4

Status: mended

## How it showed

A pull was cancelled in its last sync, and the program wrote its own file there. A moment later that had been replaced. A cancelled push did the same at its server.

## Cause

Nothing looked at the cancellation between the sync and the rename, and a push never told its server.

## Fix

The rename and the cancellation take one lock, and the first decides. Nobody waits for a sync. A push that is cancelled in its commit sends `Withdraw`, which takes that lock
at the server. A cancellation that comes after the rename changes nothing, and the transfer succeeds.
In Python the transfer then returns, and the task's cancellation waits for its next `await`. Ctrl-C, which cannot be held back, gets a note. Both need Python 3.11.

A push can only know what its server answers. If the server is silent, or takes over 0.2 s more to sync the folder, it says `Cancelled`: the case of the lost last answer.

## Test

In `crates/transfer/src/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `a_pull_that_is_dropped_in_its_last_sync_replaces_nothing_and_is_not_waited_for`
- `a_transfer_that_is_cancelled_in_its_last_sync_replaces_nothing_and_can_be_resumed`
- `a_transfer_that_is_cancelled_just_after_its_rename_succeeds`

And `crates/python/tests/test_transfer_commits.py`, by `scripts/test-python -k truth_about_its_file`.

## Cost

A new request, `Withdraw`. `cancel` and `drop` may wait for one rename. The result of a push that is cancelled in its commit may take 1.2 s.
