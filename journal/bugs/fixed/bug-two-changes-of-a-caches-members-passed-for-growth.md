# Two changes of a cache's members passed for growth

Found as: an independent review, second-1

## How it showed

Within one slow round of a client, a service went from A and S to B, and then to A, S and C. All 65 values that had been replaced at B came back from A (P270).

## Cause

The client compared only the lists at two rounds' starts, and so attested that A had kept its keys.

## Fix

A longer list counts as growth only after exactly one change.

## Test

    cargo test -p lanebreak-cache --lib pass_for_growth

## Cost

Two additions within one round count as a new list, so older values can miss.
