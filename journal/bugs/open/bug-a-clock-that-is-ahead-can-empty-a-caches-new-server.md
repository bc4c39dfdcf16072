# A clock that is ahead can empty a cache's new server

Found as: an independent review of the new design, cache-15. It is the price of [the fix for cache-14](../fixed/bug-a-clock-that-was-ahead-brought-back-a-caches-old-values.md). 0e476101 loses these values too

Kind: Lost data

Users see: A server joins a cache while another is silent. If a host whose clock is ahead of all the others then starts, the silent server's return can cost the new one its ordinary values. It can cost the immutable ones too, if the cache had a `clear` or such a delete shortly before. Only values from within the clocks' difference of that silence are lost.

## How it showed

The cache was cleared, P was paused, and N joined and took values. B restarted a minute ahead. When P resumed, N lost its values.

## Cause

P's dates [move up by a minute](../../decisions/a-caches-past-is-dated-facts.md#clocks), since it may have taken changes by its slow clock. The dates of N's values do not, so they seem older than P's last use.

## What was tried

The first fix for clocks moved no date within a lineage. But a server that was cut off during the jump then took a `clear` that did not hold, and old values are worse.
Moving the values' dates too would revive those that a fact has voided. A cure needs each fact to say which clock dated it. That was not built.

## Test

`a_newcomer_keeps_its_values_though_the_clocks_jump_while_another_server_is_silent` in `crates/cache/src/ownership/model_tests/successors.rs`. Outside the mark, the values must outlast the jump itself.
