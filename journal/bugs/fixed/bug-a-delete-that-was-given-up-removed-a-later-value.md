# A cache's delete that had timed out removed a later, confirmed value

Found as: an independent review, names-9

## How it showed

A server was paused during a delete of 1,000 keys, which timed out. Another client then stored the last of them. 22 of 23 such stores succeeded and were missing afterwards.

## Cause

The delete took the locks anew for each key, and never looked at its deadline once it had begun.

## Fix

It removes all its keys under one hold of the tickets' lock, and frees them afterwards. With that lock held, it first checks that its caller still waits. So does a clear. Every later store needs that lock for its offer.

## Test

`a_delete_or_clear_that_is_held_up_until_its_caller_has_given_up_removes_nothing` in `crates/cache/src/server/tests.rs`, which failed without the fix.

## Cost

A lookup may wait for the removal of one list of keys, though not for their memory to be freed.
