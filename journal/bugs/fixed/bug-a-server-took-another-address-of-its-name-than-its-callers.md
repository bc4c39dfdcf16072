# A server that was bound to a name took another of its addresses than its callers did

Found as: an independent review of 0e476101, clients-4

## How it showed

vLLM's default host is `localhost`, which has `::1` and `127.0.0.1` in Debian and Docker. The prefill engine listened at the first and the decoder called the second, so no KV was ever loaded.

## Cause

`bind` took the resolver's first address. Callers and the commands take IPv4 first.

## Fix

`bind` takes IPv4 first too, in every language.

## Test

    cargo test -p lanebreak --test services both_ip_versions

## Cost

A server that was bound to such a name and called at its IPv6 address must now be given that address. The changelog says so.
