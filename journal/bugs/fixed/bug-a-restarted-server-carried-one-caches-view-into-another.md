# A restarted server carried one cache's view into another

Found as: an independent review of the new design, cache-1, cache-2 and cache-10. No release had these

## How it showed

- B left one cache, restarted as the guide says, and joined a second. The second's stores and `clear` emptied the first (cache-1).
- A server was tried alone, restarted, and added to a cache. The others lost their ordinary values, and all values if the trial had a `clear` (cache-2).
- Two members found each other's files, as containers that share `/dev/shm` can. Neither took a store again (cache-10).

## Cause

A successor took its predecessor's place along with its knowledge. It had its seats, so the old cache went on sparing it, and a right digest hid wrong seats. And its view brought its lineage into any cache that listed all that view's members.

## Fix

The file has no seats. A successor gets its own by a claim, like any new server, and the flag for an inherited view is gone.
Beside a running cache, an inherited view of another lineage counts only if it was in use while that cache already listed its server.

## Test

`a_former_member_that_is_restarted_for_another_cache_does_not_join_the_two`, `a_server_that_was_tried_alone_and_restarted_costs_the_cache_that_it_joins_nothing` and `members_that_find_each_others_files_take_stores` in `crates/cache/src/ownership/model_tests/successors.rs`.

## Cost

A successor needs a claim before its first store. If the list goes {A}, {B}, {A, B}, and B restarts before the last step, A does not hear of B's changes, as in 0e476101. [Those clients share no server](../open/bug-cache-clients-that-share-no-server-keep-old-values.md).
