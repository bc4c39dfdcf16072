# In a store that hides its folder, the earlier of two pushes can win through a link

Found as: an independent review, what is left of [ops-21](../fixed/bug-through-a-link-the-earlier-push-wins.md)

Kind: Restarts, failover and the rest

Users see: If your own `Store` wraps a `Folder` but does not return it from `Store::folder`, and two pushes reach one file by different names, the later push can fail as `Superseded`.

## Cause

The server resolves links only in a store's `folder`. `Store` has no other way to say that two names are one, so they are ordered as two servers' pushes are. Nothing was built.

## Test

    cargo test -p lanebreak-transfer --test transfers store_that_wraps_a_folder
