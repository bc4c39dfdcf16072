# A long manifest stalled on a slow link

Found as: an independent review, keeper-6

## How it showed

A push of 8,000 tiny files at 0.8 Mbit/s failed as `Stalled`, and their pull had not ended after two minutes (P64).

## Cause

Pieces went in slices, but a manifest always in calls of 256 KiB. Those ran out of time, and were sent again at that size.

## Fix

Its parts follow the `Pace` of a file's pieces, in both directions. A server of 44806875 still sends whole parts.

## Test

`a_manifest_gets_through_a_link_that_takes_longer_than_a_call_over_it`, in `crates/transfer/tests/folders/limits.rs`, failed without the fix.

## Cost

The first part has 128 KiB, and so have all on a path where no call is quick.
