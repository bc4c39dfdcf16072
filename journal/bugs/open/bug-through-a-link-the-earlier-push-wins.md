# Through a linked folder, the earlier of two pushes wins

Kind: Restarts, failover and the rest
Users see: Two pushes reach one file by two names, as `step-100/w` and `latest/w`. The later waits for the earlier, and then fails as superseded. Running it again succeeds.
Found as: an independent review, ops-21

## Cause

A server orders the pushes of one name by that name's text. Two names are ordered only by the draft's lock, as two servers' pushes are.

## Test

`of_two_pushes_that_reach_one_file_by_two_names_the_later_wins`, in `crates/transfer/tests/transfers/operators.rs`.
