# Servers that no client connects keep values that were replaced on the others

Found as: an independent review, what is left of cache-1, names-4 and C13

Kind: Wrong answers

Users see: A cache can give a value that was replaced or deleted, if the client that did so could reach neither the key's old server nor any other that was last seen up beside it. For instance, all the servers are replaced and put back while no client stays open.

## How it showed

A client stores on the members {A}, and closes. Another stores on {B}, and closes. A third finds the old values on {A}. A partition does the same, if the clients on its two sides have different members and share no server. So do clients that begin a cache at the same moment with different lists, which count as two caches until the lists agree.

## Cause

Nothing that A or the third client has seen differs from a history in which the second client never ran. There P69 demands a hit, and here P270 a miss. So no rule can keep both.
Only a record that outlives clients and servers could tell them apart, and neither DNS nor a list has one.

## What was tried

[The five rules](../../decisions/a-cache-believes-only-its-witnesses.md) cure each history in which a server is in both sets, an open client that may store sees each change, or a writer lists all of both sets. A list with only some of the newer set does not, since that is how a stranger at a reused address looks. That entry also has the designs that choose the miss, and so empty every idle cache.

A fixed list of addresses keeps P71 in [the like conflict](bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md). So it also has this bug if it is edited while the old server is cut off, and edited back while all that saw the edit are silent.

## Test

`members_that_are_all_replaced_and_put_back_while_no_client_is_open_have_no_old_value` in `crates/cache/tests/histories.rs`. Outside the mark, the old values must go as soon as one client stores with a list that has all the servers of both.
