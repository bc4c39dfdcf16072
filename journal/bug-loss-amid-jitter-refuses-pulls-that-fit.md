# With 1 or 2% of random loss and some jitter, pulls that fit are refused

Found as: bulk-2

Status: open

## How it showed

32 MB over 1 Gbit/s, with 2% lost and up to 3 ms of jitter: 15 of 16 real pulls were refused, where TCP took 0.4 s. Simulated, an
overload of 20 such pulls finished 0 or 1, where the link carries 6.

## Cause

A loss counts as congestion if the delay is over the margin, and jitter alone puts it there. A lost grant also looks like a burst
of lost chunks. So the window stays at its floor.

## What was tried

Nothing yet.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim amid`

## Cost

None: nothing has changed.
