# A store that was busy at a push's commit failed the push

Found as: an independent review

## How it showed

`Store` says that an error of the kind `WouldBlock` makes a transfer wait and ask again. A store of one's own that gave it during the commit, from `version`, `source` or `Draft::commit`,
ended the push as `Refused` (P64).

## Cause

A commit sorts its errors by itself, and took only a want of descriptors for load.

## Fix

The push begins again, as it does then. Nothing has been replaced, and the fence is asked anew.

## Test

In `crates/transfer/tests/transfers/load.rs`, with a store that is busy at each of its steps in turn:

    cargo test -p lanebreak-transfer --test transfers busy_at_any

## Cost

The draft has been given up by then, so a store that keeps nothing of it is sent the object again. One that is busy at every commit still ends the push, as `Restarting`, after 16 attempts and 30 s.

## Review

An independent review saw the test fail without the fix, and found nothing to mend. A store that was busy at every commit ended the push as `Restarting` after 30 s and about 600 commits.
One that gave `WouldBlock` after `publish` was committed to once, and the push ended as `Unsynced`. One that made the object visible outside `publish`, and then gave it, had the same bytes committed again.
