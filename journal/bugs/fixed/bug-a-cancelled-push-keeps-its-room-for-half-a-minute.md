# A cancelled push kept its room for half a minute

Found as: an independent review, what was left of [keeper-10](bug-a-failed-push-kept-the-disk-full.md)

## How it showed

For 30 s after a push was cancelled, another that needed its draft's room was refused with "No space left on device".

## Cause

A push that stopped before its commit told nobody, so its draft stayed open until the server forgot it.

## Fix

A push of a file or a folder that is cancelled, or whose source fails, asks the server to close its draft. The request has the attempt's ticket, so a late one closes no other draft. The pieces stay.

## Test

`the_draft_of_a_cancelled_push_is_idle_at_once` and `the_draft_of_a_folders_cancelled_push_makes_way_at_once`, in `crates/transfer/tests/transfers/operators.rs`.

## Cost

Such a push ends up to 50 ms later. Its `resume` opens the draft anew, which on a network file system copies it. 44806875 refuses the new request, and keeps the draft open for 30 s, as any server does for a pusher that has died.
