# Behind 750 ms of delay no call ever leaves

Found as: known-4

Status: open

## How it showed

Every call ends "not executed: the peer does not answer", though every hello is welcomed.

## Cause

A welcome proves the session as of when its hello left. So it is stale on arrival, and the caller starts another handshake, for ever.

## What was tried

An independent review's sketch let an answer also prove the session as of 500 ms before it reached the host. It passed the test, and is not finished.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_welcome_that_took_800_ms_lets_calls_leave

## Cost

None yet.
