# Lineages kept apart two halves of one cache, and an empty seat disputed its keys

Found as: an independent review, last-1, last-2 and last-3

## How it showed

The members went {A}, {B}, {A, B}, and an open client missed the middle step. 97 of 200 old values then hit for good.
{A, B} grew by C while a new client reached only C, and all 140 values that never moved were lost. And one client's cut from a server failed another's stores there for a second.

## Cause

[A lineage](bug-two-caches-emptied-each-other-over-one-reused-address.md) that began apart stayed another cache's, even when a list joined the two. The winner heard nothing of the loser's views, and the loser forgot everything.
[An empty seat](bug-a-pause-beside-a-dead-cache-server-cost-a-healthy-one-its-values.md) counted as giving its keys to another server.

## Fix

A view whose members are all in a client's list is part of that client's cache. So it is news, and its servers keep what no view takes from them. An empty seat disputes nothing, and a writer that reaches its member fills it again.

## Test

The last three tests of `crates/cache/src/ownership/model_tests/mod.rs`, which failed without the fix.

## Cost

A cache of one server, at an address that the resolver still gives to another cache with the same key, looks just like B. The other cache then forgets its values.
