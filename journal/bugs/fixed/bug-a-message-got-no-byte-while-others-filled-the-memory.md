# A message got no byte for over 500 ms while other peers filled the memory

Found as: an independent review

## How it showed

In simulation, with a `memory_bytes` of 16 MB, two peers each sent a thousand messages of 1 MB. A third peer's message of 3 MB then succeeded, but some message had had no byte for 0.7 s.
With four peers' 4,000 messages of 300 KB, all succeeded, and the longest stall was 0.66 s. It used to be 0.11 s.

## Cause

[Turns stop at the limit on memory](bug-turns-of-waiting-messages-took-memory-without-bound.md). Two peers, or two ports of one member, can use up what turns may bring beyond it.
A message that waits for a buffer then gets nothing until one is free. With the default limit, 2 GiB must be under way for that.

Turns every 47 ms used that room up in 150 ms.

## Fix

The room is made to last (rule A5). Once an eighth of it is used, a waiting message gets a chunk only after 330 ms without a byte, and a probe until then.
A peer may take only as much as is left, so some always remains for a peer that has sent little.

Three loads of 1,400 to 4,000 messages, from one to four peers into 16 MB, then had no stall of 500 ms. The room is still finite, as it must be: about 2,900 chunks for one peer.
A backlog that needs more than that beyond `memory_bytes` still waits, which is [an open bug](../open/bug-a-backlog-beyond-the-memory-stalls.md).

## Test

`a_message_keeps_moving_while_other_peers_fill_the_memory` in `crates/proto/src/tests/long_messages.rs`. Without the fix it stalls for 752 ms.

    cargo test -p lanebreak-proto other_peers_fill

## Cost

Where memory is short, a waiting message gets a byte every 350 ms or so from the start, and not every 47. The wire is unchanged.

## Review

An independent review ran six other loads of 1,500 to 4,000 messages of 100 to 600 KB, from one to eight peers into 4 to 32 MB, with up to 5% of loss. No call failed, and the longest stall was 455 ms.
