# A role that may only push failed a push that was committed just before a restart

Found as: an independent review, ops-8

## How it showed

The server was killed in the sync after its rename, and restarted at once. `cp` exited 1, and the file was exact.

## Cause

The push finds a newer object than its claim allows. It learns that this is its own by comparing hashes, which needs `transfer.pull`.

## Fix

Before it asks to commit, such a pusher has the draft *sealed*: it gets its last time, and the pusher is told the version that this makes. After a restart it may replace that version, as it may one with its own bytes.
Letting pushers compare hashes would have told them what other roles' objects hold.

## Test

In `crates/transfer/tests/transfers/restarts.rs`, `a_role_that_may_only_push_rides_out_a_restart_between_its_commit_and_the_answer` failed without the fix. The test after it has a later file in place of its own.

## Cost

One more call and 20 ms for each such push. A `Draft` that wraps a folder's must pass `seal` on to gain from it.
