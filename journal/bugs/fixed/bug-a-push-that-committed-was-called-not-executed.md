# A push that went on to replace its object was called "not executed"

Found as: an independent review

## How it showed

A push's endpoint was closed while its server was in a long sync. The push ended *not executed*, which Python raises as `Closed`, a `NotExecuted`. The server then replaced the object (P15, P94).

## Cause

A transfer passed on the error of its last call. That call, a ping or a repeated request, had indeed not run, but the commit before it had.

## Fix

Once a push has asked to commit, such an error is *unknown*: `Closed` if its own endpoint was closed, and otherwise `SessionLost`.

## Test

In `crates/transfer/tests/transfers/restarts.rs`:

    cargo test -p lanebreak-transfer --test transfers never_ends_as_not_executed

## Cost

From then on the error no longer names the refusal, such as a drain or a wrong key, even if the commit had itself been refused. A new push names it.

## Review

An independent review undid the fix, and the test failed. It read the streams' client, which says "not executed" only of its first call.
A cache's client made [the same mistake](bug-a-caches-change-that-ran-was-called-not-executed.md), which is mended too.
