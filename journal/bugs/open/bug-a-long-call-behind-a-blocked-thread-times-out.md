# A long call that waits behind a blocked thread times out

Found as: a lead of an independent review

Kind: Restarts, failover and the rest

Users see: While Rust handlers block their runtime's only thread for about 2 s, a long call that waits behind them ends `TimedOut` and never runs, though it has no timeout and both ends live.

## How it showed

Two of three calls ended so behind blocks of 3 s, and one of five behind blocks of 0.6 s (P49). The previous release was not compared.

## Cause

A stream's `Open` is an ordinary call, with an ordinary deadline. The stand-in that answers it for a blocked runtime is armed only once that runtime has polled it (`open` in `crates/stream/src/server/mod.rs`).

## What was tried

No fix has been attempted.

## Test

An expected failure in `crates/stream/tests/streams/lateness.rs`.

    cargo test -p lanebreak-stream --test streams may_wait_behind
