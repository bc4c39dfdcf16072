# A push that had filled the disk kept it full for half a minute

Found as: an independent review, keeper-10

## How it showed

A file of 70 MiB failed on a disk of 64. For 30 s, a push of 5 MiB to another name was refused too (Q88).

## Cause

The failed push's draft stayed open until the server forgot the push, and only an idle draft makes way.

## Fix

A draft is closed once a write has found no room. [A cancelled push's was mended later](bug-a-cancelled-push-keeps-its-room-for-half-a-minute.md).

## Test

`the_draft_of_a_push_that_has_filled_the_disk_makes_way_at_once`, in `crates/transfer/tests/transfers/operators.rs`, failed without the fix.

## Cost

A resume of that push opens its draft anew, and reads it.
