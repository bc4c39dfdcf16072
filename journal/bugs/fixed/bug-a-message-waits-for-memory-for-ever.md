# A message that waits for memory never gets it while shorter ones keep coming

Found as: bulk-5

## How it showed

With `memory_bytes` at 30 MB, a pull of 16 MB beside eight steady pulls of 1 MB from the same server was refused, 20 times of 20.

## Cause

A newcomer got memory whoever was waiting, so what a long message waited for never came free.

## Fix

A message queues behind a better one that waits for the same memory: its sender's half, or the endpoint's whole (rule A5). The limit
is never exceeded.

## Test

`crates/proto/src/tests/trickling.rs`: `cargo test -p lanebreak-proto --lib waits_for_memory_gets_it`

## Cost

Shorter messages wait while memory drains for an urgent one, and while that one holds it.

## Review

An independent review ran the first reproduction again, unchanged, and it held. That one uses real sockets, where the project's test is deterministic.
