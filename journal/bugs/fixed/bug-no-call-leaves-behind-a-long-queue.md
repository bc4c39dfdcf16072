# Behind 750 ms of delay no call ever leaves

Found as: known-4

## How it showed

Every call ends "not executed: the peer does not answer", though every hello is welcomed.

## Cause

A welcome proves the session as of when its hello left. So it is stale on arrival, and the caller starts another handshake, for ever.

## Fix

The promise about restarts counts from when a call *begins*. So a call that has waited for a handshake leaves if the hello left no more than 750 ms before the call began, however
late the welcome is (rule S5). That assumes nothing about the way back, or about the wait in the caller's socket.

## Test

`lab/sim/tests/sim/fitting.rs`: `a_welcome_that_took_800_ms_lets_calls_leave`.

    cargo test -p lanebreak-sim --test sim a_welcome_that_took_800_ms_lets_calls_leave

`crates/proto/src/tests/restarts.rs`: `a_late_welcome_lets_only_the_calls_leave_that_began_soon_after_its_hello` guards the other side.

    cargo test -p lanebreak-proto --lib restarts

## Cost

Behind more than 750 ms every call still takes two round trips, so beyond about 900 ms none succeeds. No caller can know sooner that its server has not restarted.

## Review

An independent review read the change and ran the first reproduction again, which holds.
