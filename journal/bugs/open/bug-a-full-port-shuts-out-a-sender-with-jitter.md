# A sender that keeps a small port full shuts out one with jitter

Found as: an independent review

Kind: Waits of over 500 ms, and queues

Users see: If one sender keeps a switch port with a small buffer full, the long messages of another sender whose path has 10 ms of jitter can wait 1.9 s, and fail.

## How it showed

In simulation, one sender with 10 ms of jitter has 400 messages of 165 KB for a receiver with a link of 500 Mbit/s and a port of 100 KB. After 0.3 s a sender without jitter begins one of 55 MB.
On 7 seeds of 7, one of the first sender's messages goes 1.1 to 1.4 s without a byte, and in a like load 1.7 s. At a port of 4 MB none waits 500 ms. It is the same without the scout (rule B6). It was not tried on real processes.

## Cause

The receiver has one ambient delay for all of its senders (B2), so the first one's jitter puts the target at about 15 ms. The port holds 1.6 ms.
A trace shows the second sender with all of the cap, ten times the port. It sends at the port's own rate, so the port stays full and yet drops none of its chunks, and its window grows to 40 MB.
The first one's chunks come in clumps and are dropped, up to twelve turns of a message in a row. A lost turn cuts no window, and so nothing makes room.

## What was tried

Letting slow start resume (B1) only for a flow that uses half of its window changed nothing.

Then a message's third unanswered turn, at a port that has overflowed, cut the window of a flow that has under half of its round trip and meets a queue. That ran on 300 random loads with ports of 50 to 500 KB,
one to three senders with 2 to 20 ms of jitter and up to 20% of loss, and one to three with neither. Many of those loads do not fit.

| The cut | The test's three seeds | Loads with a wait of 500 ms | The longest | Failed calls of the senders with jitter; of the others |
|---|---|---|---|---|
| None | all fail | 80 | 1.9 s | 47,211; 82 |
| As for a loss, of the flow with most of the credit | two fail, with 549 and 578 ms | not run | | |
| The same, but at once to under 64 KiB more than its empty path holds | pass | 60 | 1.9 s | 45,945; 60 |
| That, for every such flow | not run | 52 | 1.8 s | 44,002; 96 |

None was kept. Most of the waits remain, and one sender's random loss would slow another: in one load a healthy sender's message took 1.4 s, for 0.7.

With [a window for the whole endpoint](../../decisions/the-bulk-controller.md), 13 of 15 starts and seeds still wait 0.6 to 1.2 s.

Cutting that window for any three packets lost in a row, even while time is short, left one run of four with a stall, for four. But 1,022 calls failed for 877, and beside TCP 178 for 3.

## Test

`a_sender_with_jitter_keeps_moving_beside_one_without` in `lab/sim/tests/sim/long_messages.rs` is an expected failure.

    cargo test -p lanebreak-sim --test sim a_sender_with_jitter
