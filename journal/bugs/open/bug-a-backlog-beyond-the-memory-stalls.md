# Thousands of long messages that wait for memory can go over 500 ms without a byte

Found as: an independent review

Kind: Waits of over 500 ms, and queues

Users see: If thousands of long messages arrive at once at a receiver whose `memory_bytes` is 16 MB or less, some can wait 0.6 s for a packet, or 1.3 s in an overload.

## How it showed

On the virtual network, with a link of 1 Gbit/s, the longest that a message had no new byte (P21):

| Load, at one instant | `memory_bytes` | As it is | With 32 MiB for turns | With a chunk after 200 ms |
|---|---|---|---|---|
| 6,000 of 23 KB from eight peers; none fails | 4 MB | 599 ms | 538 ms | 755 ms |
| 7,000 of 20 KB from eight peers; none fails | 4 MB | 546 ms | 563 ms | 909 ms |
| | 16 MB | 523 ms | 580 ms | 442 ms |
| | 2 GB | 321 ms | 321 ms | 321 ms |
| 3,000 of 100 KB from one peer; a third do not fit | 4 MB | 1,184 ms | 488 ms | 1,558 ms |
| | 2 GB | 227 ms | 227 ms | 227 ms |

## Cause

Turns may bring only 8 MiB beyond the limit, and [to make that last](../fixed/bug-a-message-got-no-byte-while-others-filled-the-memory.md) a message gets a chunk only after 330 ms (rule A5).
Either the room runs out, or, by reading, a round of thousands of turns comes on top of that wait.

## What was tried

Both constants were changed, as in the table. Each helps some loads and harms others, and the first takes 24 MiB more. Neither was kept. A new byte needs memory, so some backlog outgrows any bound.

## Test

An expected failure in `crates/proto/src/tests/long_messages.rs`: `thousands_of_messages_keep_moving_at_a_receiver_with_little_memory`.

    cargo test -p lanebreak-proto --lib little_memory
