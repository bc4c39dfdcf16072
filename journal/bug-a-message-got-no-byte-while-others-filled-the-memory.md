# A message got no byte for over 500 ms while other peers filled the memory

Found as: an independent review

Status: open

## How it showed

In simulation, with a `memory_bytes` of 16 MB, two peers each sent a thousand messages of 1 MB. A third peer's message of 3 MB then succeeded, but some message had had no byte for 0.7 s.
With four peers' 4,000 messages of 300 KB, all succeeded, and the longest stall was 0.66 s. It used to be 0.11 s.

## Cause

[Turns stop at the limit on memory](bug-turns-of-waiting-messages-took-memory-without-bound.md). Two peers, or two ports of one member, can use up what turns may bring beyond it.
A message that waits for a buffer then gets nothing until one is free. With the default limit, 2 GiB must be under way for that.

## What was tried

Nothing, for lack of time. Thousands of waiting messages cannot each get a chunk every 500 ms in bounded memory, so the receiver would have to refuse some.
A peer that has staged little could be left a share of its own.

## Test

`a_message_keeps_moving_while_other_peers_fill_the_memory` in `crates/proto/src/tests/long_messages.rs`, an expected failure.

    cargo test -p lanebreak-proto other_peers_fill

## Cost

None, as nothing was changed.
