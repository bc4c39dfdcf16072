# Jitter hides an overflowing port, and its calls end unknown

Found as: reading the code

Status: mended

## How it showed

Nine callers offer a port three times what it carries. It holds 4 ms, and their own ports have 3 ms of jitter. About 24,000 of 32,000 calls end *unknown*, where they could have been shed, and calls stall for 1.9 s.
With 1 ms of jitter one seed in sixty does that, both before and after [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md).

## Cause

A loss counted only if what got through had queued for longer than jitter explains (rule R6). This buffer is shorter than that, so about one loss in ten counted, and the window grew.
In the end nothing that was sent to the port got an answer, and the window heard only from the other peers.

## Fix

Repairs keep up with a link that is merely lossy, and fall behind at a port that overflows. So when most of a peer's answers show the loss of a call that left over 50 ms ago, jitter explains no loss for the next 500 ms.
On eight new seeds 722 calls end unknown, for 196,015, and the longest stall is 284 ms. One seed in about twenty still leaves a few thousand.

A trial of the loss by a cut was tried in two forms. Old losses go on showing long after a cut, so it took most overflows for lossy links, and some lossy links for overflows.

## Test

In `lab/sim/tests/sim/fitting.rs`, with its old load and limit.

    cargo test -p lanebreak-sim --test sim jitter_does_not_hide_an_overflowing_port

## Cost

Repairs also fall behind on a link that loses 30% each way. With 3 ms of jitter, that failed 18,325 of 96,000 calls, and now fails 46,027. With requests of 2 KB, 14,399 of 24,000 fail, for 9,685, but 538 end unknown, for 9,662.
With 15% each way, or 25% and 1 ms of jitter, none fails, as before.
