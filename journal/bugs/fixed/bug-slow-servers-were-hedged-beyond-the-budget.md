# Healthy servers with slow handlers were hedged far beyond the budget

Found as: proto-6

## How it showed

With no loss and handlers of 100 ms, 26% of the calls went to their backups too, against a budget of 4%.

## Cause

A peer was away as soon as two retries had been *sent*. The calls of a step are probed in one instant, so a healthy peer was away for a round trip after each step, and hedges from it were free.

## Fix

It is away only once the first of those retries is a timeout old (rule F4).

## Test

`crates/proto/src/tests/slow_handlers.rs`: `servers_that_answer_slowly_but_surely_are_hedged_only_within_the_budget`.

    cargo test -p lanebreak-proto --lib slow_handlers

## Cost

Free hedges away from a dead peer begin up to one timeout later, which is 2 ms on a quiet network.

## Review

An independent review ran the first reproduction again, which holds.
