# An endpoint that was closing sent a hedged call to its backup

Found as: an independent review

## How it showed

A hedged call crosses its first server's goodbye, and its caller closes before the backup is due. The backup was then sent, from an endpoint that was closed, and ran.
The call was not ended by the close. It ended *unknown* when it was dropped, though it had run nowhere until then. No outcome was false.

## Cause

A close relied on each first leg's ending as *closed*, which starts no backup. After a CLOSED that ending becomes *unreachable* (rule S3), which does.

## Fix

A close drops every second leg that has not started, before it ends any call.

## Test

`a_caller_that_closes_starts_no_backup_for_a_call_that_crossed_a_goodbye`, in `crates/proto/src/tests/failover.rs`. Without the fix, 7 of the swarm's first 1,000 seeds with goodbyes fail too.

    cargo test -p lanebreak-proto --lib goodbye

## Cost

None.

## Review

An independent review saw the test fail without the fix. It found no other way to end a leg as *closed*, so nothing relied on the exception that was removed.
