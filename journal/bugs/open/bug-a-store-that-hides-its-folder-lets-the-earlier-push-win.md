# In a store that hides its folder, the earlier of two pushes can win through a link

Found as: an independent review, what is left of [ops-21](../fixed/bug-through-a-link-the-earlier-push-wins.md)

Kind: Restarts, failover and the rest

Users see: If your own `Store` wraps a `Folder` but does not return it from `Store::folder`, and two pushes reach one file by different names, the later push can fail as `Superseded`.

## Cause

The server resolves links only in a store's `folder`. `Store` has no other way to say that two names are one, so they are ordered as two servers' pushes are. Nothing was built.

The server could note which file a wrapped `Folder` is asked for within `Store::version`, as it notes that file's times. But a wrapper may rename objects, or look in several folders, so two different objects could be taken for one.
A push would then supersede an unrelated one.

## Test

    cargo test -p lanebreak-transfer --test transfers store_that_wraps_a_folder
