# A restarted server passed for another cache, and its neighbour gave an old value

Found as: the cache's model, seed 97,272. It had been filed as a cache that was begun twice at once, which its trace shows that it is not

## How it showed

All clients had one list of names, {A, B, C}. B restarted, and the list became {B, C}. A new client reached only B, and stored one of A's keys there. Under the list {A, B}, A then gave that key's old value, though B answered.

## Cause

B was in no view, so that client began a new lineage. A view of another lineage counted as news for A only if it had just A's members, or none but the client's.

## Fix

It also counts if A's own view has all of its members (`ownership/survey/known.rs`). That is the rule by which caches are joined everywhere else.

## Test

`a_restarted_server_that_a_cut_off_client_takes_for_a_new_cache_gives_no_stale_hit` in `crates/cache/src/ownership/model_tests`.

## Cost

None that was seen.
