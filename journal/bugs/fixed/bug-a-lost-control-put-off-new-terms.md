# One lost control put off new terms for a third of a second

Found as: a seed of the swarm

## How it showed

In seed 50000000306 a hop begins to drop marked packets, and 2% of the others are corrupted. A request that was under way got no chunk through for 925 ms, and lost its buffer to another.
That happened on 127 of 400 draws of the seed.

## Cause

A caller gives up marks after eight failed rounds in a row, and each round begins when the last one's control is answered (rule T3). One lost control ended the check. The next began 300 ms later, from its first round.

## Fix

Once a round has failed, the control goes twice. The chance of giving up good terms depends on the tests alone, and stays within what it was meant to be.
**37 of the 400 draws still fail**, since the first two controls go once. Doubling those too made the shrunk `relapse` shed more than its test allows.

## Test

    cargo test -p lanebreak-sim --test sim a_request_under_way_finds_new_terms

## Cost

Seven more small packets for each check that fails.

## Measured again

An independent review listed this as journal-29. **It still shows:** at d84114cc, 27 of the 400 draws fail.
