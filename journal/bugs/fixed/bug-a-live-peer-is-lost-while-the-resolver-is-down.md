# While the resolver is down, one slow call loses a live peer

Found as: runtime-9

## How it showed

After one call had run out of time, every call by that name ended "the lookup took too long", while a ping to its address worked.

## Cause

A name forgot its address after any "unknown", and never went back to it.

## Fix

A name keeps its last answer. If the new lookup fails, or takes 200 ms or half of a call's time, the next address of that answer serves. It does not if the resolver says that the name is gone.

## Test

`crates/lanebreak/tests/names.rs`: `one_slow_call_does_not_lose_a_live_peer_while_the_resolver_is_down`.

    cargo test -p lanebreak --test names

## Cost

With a resolver that takes over 200 ms, a call after a failure can go to an address that has moved.

## Review

An independent review found that a denial was known only by its English text. In another locale, calls went on to the old address of a name that was gone. The text now comes from the C library (`udp/src/resolver.rs`). The tests' resolver speaks German, and `an_address_that_has_failed_is_not_used_again_once_its_name_is_gone` failed without that.
