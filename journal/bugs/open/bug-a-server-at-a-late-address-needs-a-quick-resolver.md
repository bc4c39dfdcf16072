# A server at a late or translated address needs a quick resolver

Found as: an independent review, second-2

Kind: Restarts, failover and the rest

Users see: If a healthy member is reached by an alias, or at an address that its host got after it started, a client's first calls to it end *not executed* while DNS fails or takes over a second. 44806875 made them.

## Cause

Such an address may have floated to its server just now, so that states no tenure (rule S10), and only a later lookup can speak for it.

## What was tried

Believing the server's age there [sent calls to a stranger](../fixed/bug-a-servers-own-word-on-its-age-was-misused.md), which is worse. No attempt has been made for the slow resolver, whose first answer could serve.

## Test

    cargo test -p lanebreak --test services address_came_late
