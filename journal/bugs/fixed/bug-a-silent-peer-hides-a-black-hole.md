# A silent peer delays the finding of a black hole on the way to another

Found as: an independent audit

## How it showed

In `lab/audit/run --seed 9417 mtu`, at db2720a0, two responses stood still for 0.6 and 0.8 s while another server was paused. No call failed.
On the virtual network, a call of 200 KB takes up to 75 ms with no silent peer, and up to 855 ms with one.

## Cause

By reading: all of a caller's tests of paths share one limit, whose gap grows to 400 ms (rule T3). Tests of the silent peer take their turns in it.

## Fix

Tests of silent peers, and the unmarked hellos that try them, have a limit of their own. So they take no turn from a peer that answers.
Silent peers still share theirs, so a hop that drops all marked packets is found no sooner beside a dead peer than it was.

## Test

    cargo test -p lanebreak-proto --lib a_silent_peer_does_not_delay

It was an expected failure. The audit's scene was not run again.

## Cost

A caller with both kinds of trouble may start five tests a second, for two and a half.
