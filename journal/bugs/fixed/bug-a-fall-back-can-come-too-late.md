# A call can end before its session has found out what the path drops

Found as: the swarm

Kind: Calls that fail though their load fits

Users see: When a path begins to drop large or marked packets, a call may fail before smaller or unmarked ones are tried. No outcome is false.

## How it showed

One of 1,000 seeds with such links fails a call, as not executed, after 1,862 ms.

## Cause

Not traced. It came with the limits that keep [congestion from passing for a broken path](../../decisions/callers-open-every-flow.md#congestion-looks-like-a-broken-path).

## Test

The seed, 50000000929, is among the thousand that `lab/sim/tests/sim/swarm.rs` runs with such links.

## Fix

It has passed since an unmarked hello became the twin of a marked one. That may be chance, since the cause was never traced.

## Measured again

An independent review listed this as journal-30. **It still shows:** at d84114cc, one of 400 draws of the seed fails. That is draw 398, whose row 35 ends as not executed after 1,863 ms. It was not traced, and has no expected failure.
