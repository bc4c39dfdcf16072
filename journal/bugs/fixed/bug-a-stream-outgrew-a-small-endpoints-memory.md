# A fast stream ended if either endpoint had little memory

Found as: reading the code

## How it showed

Between endpoints with the least `memory_bytes` that is allowed, a long call of 10 MB ended as "the peer restarted or forgot the session".

## Cause

A part of 1 MiB was too large for such an endpoint, and the client took that refusal for the loss of its stream.

## Fix

The part is halved, and stays so for a minute.

## Test

In `crates/stream/tests/streams/overloads.rs`:

- `a_stream_moves_between_endpoints_with_less_memory_than_its_longest_part`

```text
cargo test -p lanebreak-stream --test streams -- a_stream_moves_between_endpoints_with_less_memory_than_its_longest_part
```

## Cost

None known.

## Review

An independent review read the fix, and found nothing.
