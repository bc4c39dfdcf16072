# `srv:` believed the quickest name server, and one bad record hid all others

Found as: an independent review of 0e476101, reports-3 and reports-9

## How it showed

- The first name server knew the fleet and took 5 ms. The second was a spare for outside names. No new caller of 10 found a member, where all did with `dns:`.
- One record with port 0, or with an IP address as its target, left the service with no members.

## Cause

hickory asks two name servers at once, and takes the first "no such name". The list of members was checked as a whole, like one that a program gives.

## Fix

There is a resolver for each name server, and they are asked in the file's order until one does not fail, as in the C library. A record that nobody can call is left out, with one warning.

The review proposed hickory's own `num_concurrent_reqs = 1`. That was written first, and dropped after a reading of `name_server_pool.rs`: one deadline covers all name servers, so a silent first one uses it up, and the second is never asked.
To distrust "no such name" would have made each domain of the search list wait out a dead *second* server.

## Test

    cargo test -p lanebreak --test services -- srv::a_second_name_server srv::a_record_that

The first also has a silent first name server.

## Cost

While the first name server is silent, a lookup waits for its timeout, 5 s by default, in each search domain that it tries. The lookup of each member's host already did. A service keeps its members meanwhile.
