# A store missed the server that a name had just left

Found as: the cache's model, seed 7,065 of its long walks. It was there before the review of the new design

## How it showed

Within one client's lease, others pointed a name from A to B, stored a key there, and pointed it back. The first client then replaced the key at A, and did not remove it at B. When the name led to B again, the old value was a hit.

## Cause

A server refuses a permit from before a fact that took the key away. A was spared, and the name had stayed, so there was no such fact.

## Fix

It also refuses a permit from before its seat was last listed.

## Test

`a_name_that_moves_and_returns_within_a_writers_lease_gives_no_stale_hit` in the model. It was not shown on real processes.

## Cost

Such a store takes one more round.
