# Children of `fork` all chose the same member

Found as: an independent review, ledger-4

## How it showed

A parent had made one call by `any()`. Its 40 children, each with a service of its own, sent their first calls to one member of four.

## Cause

`fork` copies a thread's generator.

## Fix

Each service mixes a number from the system into its draws. No other code of the product uses that generator.

## Test

    cargo test -p lanebreak --test services its_parent_draws

## Cost

None was measured.
