# A store by a client with a shorter list emptied the servers that it left out

Found as: an independent review, what was left of names-6. The fix of cache-1 had brought it to fixed lists

## How it showed

One client filled {A, B}. Another, with the list {B} and only `cache.store`, stored one key. A was then empty.

## Cause

That is also how A leaves. The writer might from then on replace any of A's keys on B, so A forgot them all.

## Fix

A is *spared*: it keeps its values, and the writer removes at A just those keys that it changes, with the permission that the change itself needs. So nobody has to tell a wrong list from a new one.
Once a writer cannot reach A, it drops it from the view, and A forgets everything as before.

| Other design | Why not |
|---|---|
| A permission for moving keys | The engines of `deploy/cache.yaml` could not store after a change of members |
| Refuse the store while another client still lists A | One client that is behind would block every other's stores, and a cache with no open client would still be emptied |

In the first form, a permit from before A was spared still let a client store there when A came back. The model found that once its excuse was gone, in 7 of 20,000 walks.

A list with *more* servers still takes their share of the keys from the others, as P74 has it. A role that may store can in any case evict every value.

## Test

`a_store_by_a_client_that_leaves_a_server_out_costs_no_other_value` and the next, in `crates/cache/tests/histories.rs`, and the model.

## Cost

While a former member still runs, a change of one of its keys takes one more short call, and its memory is not freed. When it stops, such changes wait once, for 1.25 s.
