# Hosts whose cores are full lose more calls to a pause than they did

Found as: an independent review

Status: open

## How it showed

It is a price of [the fix for long jitter](bug-half-a-second-of-ambient-delay-sheds-calls.md). In `lanebreak recovery paused-200 --seeds 11..19`, every host's one core is nearly full, and a third of them are paused for 0.8 s.
Six of the eight seeds fail calls: 14,029 in all, and 4,405 at most. With that fix and those beside it switched off, two seeds fail 1,104.

The fix stays. It is part of what keeps a third to a half of all calls from being shed amid jitter on idle links, and this needs hosts with almost no time to spare.

## Cause

A delay that wavers is believed without a cut (rule R6). With only that switched off, the eight seeds fail 48 calls. Probably the backlogs of many busy servers make a caller's round trips waver, though its own calls cause them.

## What was tried

Nothing yet. The wavering could be judged for each peer by itself, since servers with different backlogs look like jitter when their answers are mixed.

## Test

A marked test in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim to_a_pause_on_any_seed

## Cost

None.
