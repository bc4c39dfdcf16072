# One damaged hello after an outage ended a call with "wrong key"

Found as: reading the code

## How it showed

Swarm seed 600002903, once retries to a silent peer backed off. A host was cut off for 80 ms, and its call ended "not executed" after 254 ms.

## Cause

A hello whose key was damaged on the way draws a REJECT. That was believed once 8 hellos had been sent, even if all the others had only been lost.

## Fix

The 8 are counted from the first that drew a REJECT (rule F3).

## Test

The seed is in `lab/sim/tests/sim/seeds_that_failed.txt`.

    cargo test -p lanebreak-sim --test sim every_seed_that_ever_failed

## Cost

A wrong key at a server that has been away is reported up to seven hellos later.

## Review

An independent review saw the seed fail without the fix. It lost up to 13 hellos and damaged one to seven, in 196 patterns. Of those calls 108 failed without the fix, and 17 with it, each after several damaged hellos.
