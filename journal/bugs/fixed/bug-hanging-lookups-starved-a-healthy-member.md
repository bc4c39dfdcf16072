# Hanging lookups starved a healthy member

Found as: an independent review, names-8 and design-13

## How it showed

A service listed 200 names whose name server was silent, and one good name that sorted after them. No call succeeded in 48 s.

## Cause

At most 64 lookups ran, and they were always taken from the start of the list.

## Fix

A lookup counts against those 64 only for its first 20 ms, and all count against the 4,096 that plain names have too. Names that a held call needs go first, then those whose last lookup worked, and then the longest due.

## Test

`a_member_is_found_behind_hundreds_whose_lookups_hang`, in `crates/lanebreak/tests/services/lookups.rs`, failed before the fix.

## Cost

A thread for each name that hangs, up to 4,096.
