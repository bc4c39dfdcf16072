# Thousands of short messages at one instant wait 0.8 s

Found as: known-10

Kind: Waits of over 500 ms, and queues

Users see: Of 14,000 short messages that go to one host at one instant, some wait 0.8 s.

## How it showed

14,000 requests of 6 KB go to one host on 1 Gbit/s. None fails, but some get no byte for 0.8 s.

## Cause

They need no grant, so nothing gives them turns, and the link needs 0.73 s for them all. [TCP's slowest call](../../runs/overloads-and-open-bugs-beside-tcp.md) takes 0.72 s.

## What was tried

The wait was first measured for several bursts, on one seed:

| Requests | The last ends after, ms | Longest stall, ms | Packets that the switch drops |
|---|---|---|---|
| 4,000 of 6 KB | 255 | 255 | 28,055 |
| 8,000 | 463 | 463 | 60,868 |
| 10,000 | 558 | 559 | 71,534 |
| 14,000 | 793 | 793 | 107,137 |
| 56,000 of 1.3 KB | 688 | 158, and 689 held back at the caller | 58,239 |

So the link is over 90% busy with useful bytes, and better retries could gain only 60 ms. The port holds 1 MB of the 84, and the other messages are lost whole and sent again whole.
The last row is about what a window in bytes would give: the wait moves to the caller, and is as long.

Only turns could cure it, and beyond 40,000 messages the link cannot give each a packet in 500 ms. Two kinds were built, for requests of over 2 KB. **Neither was kept.**

- **As long messages**, which the receiver gives turns. Either always, or while the session has over 8 or 32 open calls, which needs a new flag on the wire.
- **A packet at a time**, while the session has over two open calls. A probe follows each packet, and its MISSING puts the request at the back of the caller's line. The caller has 8 or 32 such packets out, or as many as its window allows.

The checker sees no packet of the express lane, so it takes a short message to stall for all of its time. For the second kind, the server therefore noted when each request got new bytes. All requests are of 6 KB, on three simulated seeds:

| | As it is | Always long | Long over 8 | Long over 32 | 8 packets out | 32 out | The window |
|---|---|---|---|---|---|---|---|
| The 14,000, from 79 callers: longest stall, ms | 787 | **319** | **385** | 562 | 534 | 791 | 1,752 |
| Their mean time, ms | 402 | 535 | 512 | 565 | 608 | 631 | 605 |
| The same from 499 callers: longest stall | 894 | **387** | 720 | 865 | 1,030 | 1,008 | 886 |
| 28,000 from 79: longest stall | 1,564 | 688 | 673 | 619 | 1,060 | 1,154 | 1,899, and 30% fail |
| 32,000 from 79: most calls that fail in a run | 0 | | 7,217 | 2 | | | |
| Steps of 36 on idle links: mean time, ms | 0.38 | 0.77 | 0.58 | 0.38 | 41 | 1.2 | 0.91 |
| 4,000 a second behind 10 ms: mean time, ms | 10 | 21 | 21 | 10 | nearly all fail | nearly all fail | 51, but nearly all fail on one seed |
| 20,000 a second at hosts of one core, with handlers of 20 ms: calls that fail, of 60,000 | 0 | | 12,405 to 20,660 | 11,500 to 16,628 | | | |

So long messages do cure the test's case. But each costs a round trip more, and about three times the processor time, so that a load which fits today fails up to a third of its calls. That is worse than a wait.
At the instant of a burst, a caller cannot tell it from such a load: both are many open calls.
Single packets cure nothing, since no number of them suits both a shared port and a long path.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim thousands_of_messages_at_one_instant_all_keep_moving

## Cost

None yet.
