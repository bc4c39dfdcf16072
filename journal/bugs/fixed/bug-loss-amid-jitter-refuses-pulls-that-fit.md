# With 1 or 2% of random loss and some jitter, pulls that fit are refused

Found as: bulk-2

## How it showed

32 MB over 1 Gbit/s, with 2% lost and up to 3 ms of jitter: 15 of 16 real pulls were refused, where TCP took 0.4 s. Simulated, an
overload of 20 such pulls finished 0 or 1, where the link carries 6.

## Cause

A loss counts as congestion if the delay is over the margin, and jitter alone puts it there. A lost grant also looks like a burst
of lost chunks. So the window stays at its floor.

## Fix

While time is short, loss that brings no marks cuts nothing as long as it is under a twelfth of the flow's latest chunks (rule B1).
The simulated pull takes 0.9 to 1.2 s, and the overload finishes 5 or 6 of 20. That is no error, but still three times what TCP takes,
since the window stays at its floor until time is short.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim amid`

## Cost

Behind a port without ECN, a flow that is short of time may put up with 8% of loss, and only the pacer and the ceiling on the cap slow it.

## Review

An independent review ran 138 random simulated loads against 416700f: messages of 9 KB to 2 MB, pushed and pulled, in bursts, beside long ones and steps, with loss, jitter, pauses and busy cores. None had an error that had none before. Some of them had no ECN.
