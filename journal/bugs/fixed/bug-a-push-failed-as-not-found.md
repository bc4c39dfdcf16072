# A push failed because its peer had no object of that name

Found as: an independent review

## How it showed

A push's commit was done and not answered. As it compared the object with its own bytes, the object was removed. The push failed as `NotFound`, though a removal is no reason to fail.

## Cause

The comparison reads as a pull does, and had a pull's error.

## Fix

The push begins again.

## Test

`a_push_whose_commit_was_never_answered_goes_on_if_its_object_is_removed_as_it_is_compared` in `crates/transfer/tests/transfers/rivals.rs`:
`cargo test -p lanebreak-transfer --test transfers as_it_is_compared`.

## Cost

None known.

## The same, as a push begins

A folder that was renamed just after the push had made it gave the same error, and so did a served folder that had been removed. The first push now begins again, and the second is told what has happened.
The test is `a_push_whose_folder_goes_as_it_begins_is_not_told_that_there_is_no_such_object` in `folders.rs`.

## Review

An independent review saw the test fail without the fix. It also put a rival's object in place of the removed one: of the same length, of another, and with the same bytes. Each push ended `Superseded`, and the rival's stayed.
