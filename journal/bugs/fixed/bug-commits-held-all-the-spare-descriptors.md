# Commits held all the spare descriptors, and left hidden folders

Found as: a test that failed by chance

## How it showed

`more_pulls_to_relative_paths_than_there_are_file_descriptors_all_finish` found `.lanebreak-draft-*/turn` beside its 200 files, sometimes with `ID.new`. No pull failed, and no data was lost.
[An earlier fix](../../runs/an-independent-review-of-commits-and-leases.md#a-hidden-folder-that-stays-when-descriptors-run-out) made the clean-up wait for a descriptor, which only made this rarer.

## Cause

A draft is opened only while 48 descriptors are spare, but any number of drafts could then commit at once. Each commit keeps its folder open twice, and later its turn too, while its steps open more.
So some 24 commits held all 48, and each waited for the others until somebody gave up after 2 s. If that was the clean-up of a commit that had succeeded, no later attempt removed its hidden folder.

Samples of `/proc/PID/fd` at the limit showed 51 to 81 descriptors of the destination's folder, and at most one of a turn.
Two guesses were wrong: that the open turns took them, and that a draft's allowance ended before its clean-up. It lasts to the end of the commit.

## Fix

Before its first step, a commit opens all three that it will keep. It goes on only if 24 are still spare, or 4 if it is the only commit. Otherwise it closes them, and waits as it did before.
The third is a copy that is closed once the turn is open. So whoever waits in a step waits only for other steps, which close what they open. The steps and their order are the same.

| Not built | Because |
|---|---|
| A fixed number of commits at once | Commits on a disk that hangs would stop those on other disks, even with descriptors to spare |
| Three more spare descriptors for each open draft | They are counted one by one, and pulls are not limited, so the cost grows with the square of their number |
| Each draft keeps its commit's descriptors | A draft would take four from its application for all its life, not one |
| A longer wait in the clean-up | The commits would still stall each other for 2 s at a time |

A commit makes at most some 50 more system calls, and a lone transfer needs 7 spare descriptors where it needed 6.
If the application itself takes the rest for 2 s in the middle of a commit, a hidden folder can still stay until the next transfer to that name.

## Test

`commits_that_begin_at_once_leave_descriptors_for_their_next_steps`, in `crates/transfer/src/disk/file_draft_tests.rs`, holds commits before their renames and counts what they leave.
It failed in 24 runs of 24 without the fix, and in none of 24 with it.

The first test is unchanged. It ran as six copies at once, on two cores of a busy host, in batches of the two builds by turns:

    taskset -c 0,1 scripts/isolate TEST_BINARY more_pulls_to_relative

| | Failed | Each batch's median time |
|---|---|---|
| Before | 4 of 216 | 4.3 to 6.6 s |
| After | 0 of 288 | 1.4 to 3.0 s |

The host's load varied, so the times are rough. An earlier batch under another load had failed in about 8 of 72.
