# Thousands of short messages at one instant wait 0.8 s

Found as: known-10

Status: open

## How it showed

14,000 requests of 6 KB go to one host on 1 Gbit/s. None fails, but some get no byte for 0.8 s.

## Cause

They need no grant, so nothing gives them turns, and the link needs 0.73 s for them all.

## What was tried

No fix yet. Turns would make every message finish last, and beyond 40,000 messages the link cannot give each a packet in 500 ms.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim thousands_of_messages_at_one_instant_all_keep_moving

## Cost

None yet.
