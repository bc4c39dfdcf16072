# Forked clients gave their streams the same numbers

Found as: reading the code

## How it showed

Two children of one process each opened a stream, and both had the same number. A server knows a stream by its client's address and that number, so a worker that followed another at
the same address could have been taken for it.

## Cause

The number came from `RandomState`, whose seed is drawn once for each thread and survives a `fork`.

## Fix

Each number comes from the system's generator.

## Test

In `crates/stream/tests/streams/forks.rs`:

- `forked_clients_do_not_give_their_streams_the_same_numbers`

```text
cargo test -p lanebreak-stream --test streams -- forked_clients_do_not_give_their_streams_the_same_numbers
```

## Cost

A system call for each stream. Not measured.

## Review

An independent review read the fix, and found nothing.
