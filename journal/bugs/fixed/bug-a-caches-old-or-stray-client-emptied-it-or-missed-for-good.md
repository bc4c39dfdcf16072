# One lookup by an old or stray client emptied a cache, or that client missed for good

Found as: an independent review, operator-8, operator-9 and names-6

## How it showed

After all caches had restarted and filled again, one lookup by a client from before emptied them. If its role could only look up, it missed every key from then on.
A lookup through a service that spelled the server otherwise emptied it too, though the role could not clear. Any role could read the members.

## Cause

A client kept the highest epoch that it had seen, and restarted servers counted from 1. Any use began an epoch, and a server that skipped one forgot everything.

## Fix

Under [the five rules](../../decisions/a-cache-believes-only-its-witnesses.md) no number is compared between two processes. What a client remembers of a server is news only to those that were alive with it.
A view names processes, so another spelling takes no key away. A lookup claims no view. `cache.epoch` and `cache.enter` are gone, and `cache.confer` needs a right to look up or to change.
[A store with a shorter list](bug-a-store-with-a-shorter-list-empties-the-servers-left-out.md) still moves keys.

## Test

`a_client_from_before_a_restart_of_all_servers_finds_what_others_have_stored_since` and `a_lookup_costs_no_value_whatever_members_its_client_has` in `crates/cache/tests/histories.rs`. Both failed on the epochs.

## Cost

None beyond the decision's.
