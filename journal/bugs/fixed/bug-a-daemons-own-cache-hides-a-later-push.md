# A FUSE daemon's own cache let a push replace a later one

Found as: an independent review, journal-23

## How it showed

Two servers shared a folder, and one reached it through `bindfs` on another `bindfs` that kept names for ten minutes. A stalled `cp` there replaced a later push, both to a new name and over an old file.

## Cause

A commit has the kernel look the object up again, but cannot make the daemon do so. The fence then saw the name as it was.

## Fix

On FUSE a push's commit checks its look by a request that no cache of names answers (`name_cache.rs`). An empty name must be missing from the folder's listing too. An old file must have the length and time of the link that the commit has just made to it.
Otherwise the push fails, and names the cache. Both runs with `bindfs` then kept the later push.

Linking the draft into place was considered, since a link replaces nothing. It would have given FUSE a commit protocol of its own.

## Test

`a_daemon_with_a_cache_of_its_own_lets_no_push_replace_a_later_one`, in `crates/transfer/tests/transfers/shared_folders.rs`, failed without the fix. It has the empty name. Its daemon works by handles, so the old file was tried only with `bindfs`.

## Cost

A push to a new name on FUSE lists its folder, at first [for a second at most](bug-a-slow-listing-let-a-push-replace-a-later-one.md). A daemon that answers listings from its cache too can still hide a new name.
