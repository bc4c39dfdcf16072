# A paused commit of a server of wire version 2 replaced a later push

Found as: an independent review, C11

## How it showed

A server of 694d3396 shared a folder with a newer one, and `strace` held its last rename for four seconds. It then replaced what had been pushed through the other. That showed on ext4, and with the old server on `bindfs`.

## Cause

That version takes no [turn](../../decisions/one-commit-protocol.md). Its finished draft lies beside the object, and a newer commit did not remove it.

## Fix

A new draft removes such files. This had been thought to need a listing for every commit. But on a local disk the old draft's name is known, and elsewhere a file in the hidden folder's place announces it. So only then is the folder listed.
The old server makes no draft while the hidden folder exists. In both runs the earlier push now fails as superseded.

## Test

`a_paused_commit_of_a_server_from_before_the_turn_replaces_no_later_push`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix. It uses the names that the real server left.

## Cost

One more `stat` for each draft.
