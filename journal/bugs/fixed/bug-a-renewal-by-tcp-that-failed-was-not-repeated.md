# A renewal by TCP that failed was not repeated

Found as: an independent review of [the fix for rotations by TCP](bug-a-rotation-cut-the-connections-of-calls-by-tcp.md)

## How it showed

UDP was blocked, the round trip was 40 ms, and calls had 150 ms. SYNs were dropped for the first 1.2 s of a rotation's second step. Its third step, when nothing was dropped any more, failed one call of each caller (P121). 0e476101 failed none.

## Cause

A caller took its keys for proved as soon as it had tried. One lost SYN was enough, since an attempt ends before TCP repeats that.

## Fix

A renewal that gets no answer is repeated while the port is in use, after rests that double from 250 ms to 30 s.

## Test

    cargo test -p lanebreak --test tcp first_syns_of_its_renewal

## Cost

A server of 0.2.0 answers no renewal. After a change of keys it gets a short connection every 30 s from each lane that is in use.
