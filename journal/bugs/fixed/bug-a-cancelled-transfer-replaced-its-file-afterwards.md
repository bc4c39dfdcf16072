# A cancelled transfer replaced its file afterwards

Found as: second-4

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

In `crates/transfer/src/disk/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `a_pull_that_is_dropped_in_its_last_sync_replaces_nothing_and_is_not_waited_for`
- `a_transfer_that_is_cancelled_in_its_last_sync_replaces_nothing_and_can_be_resumed`
- `a_transfer_that_is_cancelled_just_after_its_rename_succeeds`

And `crates/python/tests/test_transfer_commits.py`, by `scripts/test-python -k truth_about_its_file`.

## Cost

A new request, `Withdraw`. `cancel` and `drop` may wait for one rename. The result of a push that is cancelled in its commit may take 1.2 s.

## Review

An independent review found five holes in the fix, and mended them. It saw each test fail first.

| What happened | Now | Test |
|---|---|---|
| With 32 commits of one peer under way, `Withdraw` was refused as busy. All 32 pushes said `Cancelled`, and then made their objects | It is a method of its own, `lanebreak.transfer.withdraw`, as short as a heartbeat. It needs no worker and no quota | `pushes_whose_commits_take_all_of_their_peers_requests_can_still_be_cancelled` |
| A push that met silence in its commit, was resumed and then cancelled did not tell its peer | It keeps the ticket of its last commit across `resume` | `a_push_that_was_resumed_while_its_commit_went_on_can_still_be_cancelled` |
| `lanebreak cp` died of Ctrl-C or SIGTERM without telling its peer | It tells it first, for up to a second, and then dies of the signal. It says so if that was too late | `a_push_that_is_interrupted_in_its_commit_replaces_nothing_afterwards` |
| After Ctrl-C in Python's `push_file`, the endpoint closed before the peer was told | Giving up a transfer in its commit waits up to a second for it | `test_a_push_that_is_interrupted_in_its_commit_replaces_nothing_once_its_process_has_gone` |
| A cancellation that came too late was lost if the task then ended, so a parent that awaited it ran on | It goes on to that parent, which only private attributes of asyncio name | `cancelled_through_its_parents_after_the_rename` |

Run them by `cargo test -p lanebreak-transfer --test transfers cancels::`, `cargo test -p lanebreak-lab --test operating interrupted_in_its_commit` and
`scripts/test-python -k transfer_commits`.

A second review attacked those five.

- **The last could cancel a task twice**, and is mended. A parent that had heard of its own cancellation, and awaited the transfer's task as it cleaned up, was cancelled again.
  The parents are now noted at the instant at which the cancellation comes through them, each with its earlier count. The three scenes whose names end in
  `a_parent_that_is_cleaning_up` failed first.
- It cancelled and timed out a pull after its rename through `wait_for`, `gather`, `shield`, `TaskGroup` and one or two tasks, on Python 3.11, 3.12 and 3.13, and on 3.11 with
  tasks in pure Python too. None was lost, and no other task was cancelled. With tasks that hide the private attributes nothing is raised, but a parent's cancellation is lost.
  A timeout around `gather`, `shield`, a `TaskGroup` or 3.11's `wait_for` fires whatever the transfer says, since asyncio raises it there itself.
- It sent SIGINT or SIGTERM to 100 runs of `cp`, at random moments around a slow commit. Each that exited with 0 or said that it was too late had made its file, and no other made it, then or later.
  With the server stopped, `cp` died after 1.0 s, and at once on a second signal.

A third review found two more ways to lose a parent's cancellation after the rename, and mended them. It saw both scenes fail first.

- It came while the transfer's own task was running, from `progress` or from a signal's handler: `cancelled_through_a_parent_while_it_runs`.
- Two tasks awaited the transfer's task and both were cancelled, but only the first heard of it: `cancelled_through_two_parents_at_once`.

It also saw the three scenes of the second review fail with their fix undone.

A fourth review cancelled 718 pulls at random moments, from the loop and from a signal's handler, through chains of up to three tasks and up to three parents at once.
Every parent heard, each result was true of its file, and no file came later.
