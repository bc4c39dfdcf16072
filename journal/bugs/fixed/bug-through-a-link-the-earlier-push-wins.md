# Through a linked folder, the earlier of two pushes won

Found as: an independent review, ops-21

## How it showed

Two pushes reached one file, as `step-100/w` and `latest/w`. The later waited for the earlier, and then failed as superseded.

## Cause

A server ordered the pushes of one name by that name's text. Two names were ordered only by the draft's lock, as two servers' pushes are.

## Fix

As a push begins, the server resolves the links among its name's folders. The later requests find their push by its ticket, so a link that is switched meanwhile loses no commit's result.

## Test

`of_two_pushes_that_reach_one_file_by_two_names_the_later_wins`, in `crates/transfer/tests/transfers/operators.rs`, failed without the fix.

## Cost

Each piece of a push through a link searches a table of at most 2,048 names. A `Store` that wraps a folder gains from this only if it gives its `folder`.
