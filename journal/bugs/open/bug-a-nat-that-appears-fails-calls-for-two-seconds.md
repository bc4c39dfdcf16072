# A NAT that appears on a path fails calls for two seconds

Found as: an independent review, doors-5

Kind: Restarts, failover and the rest

Users see: If a caller's gateway begins to translate its address, and the direct route back goes, its calls of the next two seconds can fail and its streams end. A TCP connection would end too.

## Cause

It is the cost of [closing a hole](../fixed/bug-an-outsider-moved-a-live-session.md). Such a NAT and an outsider that is far ahead send the same packets. 44806875 believed both after 100 ms.

## What was tried

Nothing more. Any shorter wait gives live sessions back to an outsider with that lead.

## Test

    cargo test -p lanebreak-proto --lib a_nat_has_appeared
