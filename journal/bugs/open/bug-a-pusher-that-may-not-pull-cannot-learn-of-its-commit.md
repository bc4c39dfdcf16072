# A role that may only push fails a push that was committed just before a restart

Found as: an independent review, ops-8

Kind: Restarts, failover and the rest

Users see: If a server restarts between a file's commit and its answer, a pusher without `transfer.pull` gets "outcome unknown", though the file is in place.

## How it showed

The server was killed in the sync after its rename, and restarted at once. `cp` exited 1, and the file was exact.

## Cause

The push finds a newer object than its claim allows. It learns that this is its own by comparing hashes, which needs `transfer.pull`.

## What was tried

Nothing was built. Letting pushers compare would tell them what other roles' objects hold. A push could instead learn, before it asks to commit, which version its draft will become. `Draft` has no way to say so.

## Test

An expected failure in `crates/transfer/tests/transfers/restarts.rs`: `a_role_that_may_only_push_rides_out_a_restart_between_its_commit_and_the_answer`.
