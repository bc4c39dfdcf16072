# A server of one model's folder cannot give the blobs that its hub's cache shares

Kind: Restarts, failover and the rest

Users see: A pull of a snapshot in a current Hugging Face cache is refused if only the model's folder is served. The error says to serve the whole cache, and that works.

Found as: an independent review, what is left of [field-3](../fixed/bug-a-current-hub-cache-could-not-be-pushed.md). 44806875 refuses it too.

## Cause

The weights lie in `CACHE/blobs`, outside the served folder. P187 and Q75 promise that no link leads out of that. So no server can both do this pull and keep them.

## What was tried

A server of a folder named `models--*` followed one kind of link out of it: from its `blobs`, as `../../blobs/XX/HASH`, to a file. field-3's script then held.
It was removed again. Whoever may write to that folder could link to any other model's weights by their hash, which the hub publishes, and the operator has been promised otherwise.
A push keeps that narrow rule, in place of a wider one.

## Test

    cargo test -p lanebreak-transfer --test folders a_served_model
