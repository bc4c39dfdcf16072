# A sender that keeps a small port full shuts out one with jitter

Found as: an independent review

Status: open

## How it showed

In simulation, one sender with 10 ms of jitter has 400 messages of 165 KB for a receiver with a link of 500 Mbit/s and a port of 100 KB. After 0.3 s a sender without jitter begins one of 55 MB.
On 7 seeds of 7, one of the first sender's messages goes 1.1 to 1.4 s without a byte, and in a like load 1.7 s. At a port of 4 MB none waits 500 ms. It is the same without the scout (rule B6). It was not tried on real processes.

## Cause

The receiver has one ambient delay for all of its senders (B2), so the first one's jitter puts the target at about 15 ms. The port holds 1.6 ms.
In traces of like loads the second sender then holds half of the cap or more, and its window is never cut. It seems to keep the port full, so that the first one's chunks are dropped, its turns too.

## What was tried

Letting slow start resume (B1) only for a flow that uses half of its window changed nothing. An ambient delay for each flow has not been tried.

## Test

`a_sender_with_jitter_keeps_moving_beside_one_without` in `lab/sim/tests/sim/long_messages.rs` is an expected failure.

    cargo test -p lanebreak-sim --test sim a_sender_with_jitter
