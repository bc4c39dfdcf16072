# A rotation cut an idle caller's connections

Found as: an independent review of [the fix for rotations by TCP](bug-a-rotation-cut-the-connections-of-calls-by-tcp.md)

## How it showed

UDP was blocked, and the round trip was 40 ms. Two callers made a call every 7 s, with 150 ms. After each rotation both of their next calls failed as `Unreachable` (P121). With the default timeout those took 0.64 s. 0e476101 failed none.

## Cause

A caller looked at its keys only when it sent. The guide's second step lasts for three seconds, so a short rest was enough to miss it. The next call then had to fall back from UDP anew.

## Fix

A change of the keys wakes the task that renews them, for each port on TCP.

## Test

    cargo test -p lanebreak --test tcp of_an_idle_caller

## Cost

Idle ports also make a short connection at each change of keys. An idle port does not repeat one that fails.
