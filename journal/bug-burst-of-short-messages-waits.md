# Thousands of short messages at one instant wait 0.8 s

Found as: known-10

Status: open

## How it showed

14,000 requests of 6 KB go to one host on 1 Gbit/s. None fails, but some get no byte for 0.8 s.

## Cause

They need no grant, so nothing gives them turns, and the link needs 0.73 s for them all.

## What was tried

No fix yet. The wait was measured for several bursts, on one seed:

| Requests | The last ends after, ms | Longest stall, ms | Packets that the switch drops |
|---|---|---|---|
| 4,000 of 6 KB | 255 | 255 | 28,055 |
| 8,000 | 463 | 463 | 60,868 |
| 10,000 | 558 | 559 | 71,534 |
| 14,000 | 793 | 793 | 107,137 |
| 56,000 of 1.3 KB | 688 | 158, and 689 held back at the caller | 58,239 |

So the link is over 90% busy with useful bytes, and better retries could gain only 60 ms. The port holds 1 MB of the 84, and the other messages are lost whole and sent again whole.
The last row is about what a window in bytes would give: the wait moves to the caller, and is as long.

Only turns of single packets would cure it, and they were not built. By reckoning, no message would then end before four fifths of the time, so the mean would rise from 0.4 s to over 0.6.
And beyond 40,000 messages the link cannot give each a packet in 500 ms.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim thousands_of_messages_at_one_instant_all_keep_moving

## Cost

None yet.
