# Through a FUSE daemon that listed a folder slowly, a push replaced a later one

Found as: an independent review of 0e476101, ops-8

## How it showed

A server reached its folder through `bindfs`, over a mount that remembers empty names. The folder had 2.5 million names. A paused push to a new name then replaced a later, confirmed one.

## Cause

On FUSE a commit [checks an empty name by a listing](bug-a-daemons-own-cache-hides-a-later-push.md). It gave that a second, and took a listing that it had cut off, or that had failed, for proof of absence.

## Fix

The listing runs to its end, unless the push is cancelled, and its error fails the push. It runs before the turn is taken, so it holds up no other commit. A rival that commits meanwhile removes this draft.

## Test

`a_daemon_that_lists_a_folder_slowly_lets_no_push_replace_a_later_one`, in `crates/transfer/tests/transfers/shared_folders.rs`.

## Cost

On FUSE each push to a new name waits for a whole listing of its folder.
