# One caller could evict the pair keys of its identity's other callers

Found as: an independent review of 0e476101, a lead of tools

## How it showed

By reading. A call that demands the wrong name makes two handshakes a second, and the server keeps each key for an hour. Twenty such callers would fill the table, and healthy callers of their identity would lose their keys and streams.

## Cause

The identity with the most keys lost its oldest, which are the healthy callers'. Each of those handshakes also replaced the key of the caller's other calls.

## Fix

A caller keeps its key if a handshake finds the same certificates and no renewal is due. So the new key is never used, and a full table drops such keys first.
If they are few, the identity with the most loses keys from those of its hosts that hold the most. A host is an IP address with a certificate's key.

## Test

By `cargo test -p lanebreak-tls`:

- `keys_that_were_never_used_make_room_before_any_other`
- `a_host_that_floods_the_table_costs_other_hosts_of_its_identity_nothing`
- `calls_that_demand_another_name_do_not_replace_the_key_of_the_other_calls`

They use a table of 100 keys. A full one was not tried on real processes.

## Cost

None. A member that floods on purpose can still evict the keys of callers that share both its private key and its address.
