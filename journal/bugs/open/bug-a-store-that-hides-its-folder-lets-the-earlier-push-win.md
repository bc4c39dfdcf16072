# In a store that hides its folder, the earlier of two pushes can win through a link

Found as: an independent review, what is left of [ops-21](../fixed/bug-through-a-link-the-earlier-push-wins.md)

Kind: Restarts, failover and the rest

Users see: A `Store` of your own wraps a `Folder`, and does not give it as its `folder`. Of two pushes that reach one file by two names, the later may then fail as `Superseded`.

## Cause

The server resolves links only in a store's `folder`. `Store` has no other way to say that two names are one, so they are ordered as two servers' pushes are. Nothing was built.

## Test

    cargo test -p lanebreak-transfer --test transfers store_that_wraps_a_folder
