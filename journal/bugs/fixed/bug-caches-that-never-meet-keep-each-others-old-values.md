# A service's servers that were all replaced and put back had old values

Found as: an independent review, what was left of cache-1, names-4 and C13

## How it showed

A client stored on the members {A}, and closed. Another stored on {B}, and closed. A third found the old values on {A}.

## Cause

To A and the third client, that looks just like a cache that nobody used. The rules chose the hit, and the model had an excuse for it.

## Fix

[Rule 6](../../decisions/a-cache-believes-only-its-witnesses.md) chooses the miss. A service's client believes a value only if clients have seen the service give its key to that server ever since. The model now checks services with no excuse.

Clients that [list different servers at the same time, and fixed lists](../open/bug-cache-clients-that-share-no-server-keep-old-values.md), can still get an old value.

## Test

`members_that_are_all_replaced_and_put_back_while_no_client_is_open_have_no_old_value` in `crates/cache/tests/histories.rs`, the model, and the audit's scene `histories`.

## Cost

A service's values [miss after a second in which no client ran](../open/bug-a-services-cache-misses-after-a-second-with-no-client.md). The first change after that, and that of a key which has moved, waits for up to 1.25 s.
Fixed lists, and so the engines' connectors, pay neither.
