# A long call that waits behind a blocked thread times out

Found as: a lead of an independent review

## How it showed

While Rust handlers blocked their runtime's only thread, a long call that waited behind them ended `TimedOut` and never ran, though it had no timeout and both ends lived.
Two of three calls ended so behind blocks of 3 s, and one of five behind blocks of 0.6 s (P49). The previous release was not compared.

## Cause

A stream's `Open` is an ordinary call, with an ordinary deadline. The stand-in that answers it for a blocked runtime was armed only once that runtime had polled it (`open` in `crates/stream/src/server/mod.rs`).

## Fix

A thread of the library's own answers any call of a stream that has waited 300 ms for the runtime (`crates/stream/src/server/relief.rs`). The handler still starts on its own runtime, in its `Open`'s turn.
[The decision](../../decisions/a-thread-for-a-late-runtimes-streams.md) has the other designs.

## Test

The first was the expected failure. The others cover a cancellation, a shutdown and a full queue meanwhile.

    cargo test -p lanebreak-stream --test streams -- may_wait_behind relief::

## Cost

A call of a stream that waits for a task costs an allocation and an entry at the watchdog. A server whose runtime has been late has one thread more.
