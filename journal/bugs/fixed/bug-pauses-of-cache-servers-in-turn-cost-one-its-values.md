# Pauses of cache servers in turn, A, B and A again, cost B all its values

Found as: an independent review, apps-6. The fix of pools-7 had made it

## How it showed

Three servers had one open client. Each pause lasted 1.5 s, and nothing else happened. B then had none of its 100 values.

## Cause

A lost its seat, and got it back while B was paused. B heard of that view while A was silent again, and took A for a stranger that might have entered any later view. So it forgot everything.

## Fix

A server that returns to its own vacant seat is no stranger to those that have heard of it before.

The model had checked only that new values are kept after faults. It now also checks that silences alone cost no old one.

## Test

`no_order_of_silences_costs_a_value_while_the_members_stay` in `crates/cache/src/ownership/model_tests`.

## Cost

None.
