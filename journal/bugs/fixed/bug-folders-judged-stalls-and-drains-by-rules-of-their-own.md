# Folders judged stalls and drains by rules of their own

Found as: running the fixed bugs of files on folders

## How it showed

- Of 120 pushes of folders through a link of 8 Mbit/s, 61 failed as `Stalled` (P64).
- A pull failed as "shutting down" while its server drained again and again, though that was back each time within half a second.
- By reading, a copy waited for ever for a survey or a sync that hung.

## Cause

Folders had a second `Headway`, which never asked the server what it was waiting for, and a second limit for a drain. A push that lost a slice sent its whole piece again, and never backed off.

## Fix

`headway.rs`, `drains.rs` and `Backoff` now serve both kinds, and a server counts folders' requests in its workload. A push goes on from the slice that it has lost, and slices shrink to 16 KiB, as files' pieces do.

Sharing the rules was not enough: 45 of the 120 still failed, and the pull too, since it asked only every 200 ms and so missed a short life between two drains. With lost slices sent again none failed, but only one had finished after 150 s. With the backoff all finished in 86 s.

## Test

`a_push_goes_on_from_the_slice_that_was_lost` and `a_pull_asks_a_draining_source_as_often_as_a_files_pull_does`, in `crates/transfer/tests/folders`, failed without their parts of the fix. `patience.rs` there has five cases of load and of broken paths.

## Cost

Such a crowd still [wastes most of its link](../open/bug-a-crowd-of-transfers-wastes-a-slow-link.md).
