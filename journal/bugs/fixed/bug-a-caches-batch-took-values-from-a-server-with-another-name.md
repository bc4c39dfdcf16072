# A cache's batch took values from a server with another name

Found as: an independent review of 0e476101, tools-14

## How it showed

A cache was killed amid a `get` of 400 keys, and a program with a certificate for another name took its address. 281 results were hits with that program's bytes.

## Cause

Only a batch's first call went by name. The rest went by address, which takes any certificate from the CAs.

## Fix

A batch's loads and stores keep the role of its first call. Heartbeats, and removals at other members, also go by address, and now demand the member's name.
A server that has left the list has no name that the client knows, so calls to it still take any certificate. They carry keys and views, and bring back no value.

## Test

`a_batch_loads_nothing_from_a_server_with_another_name_that_takes_the_address_amid_it` in `crates/cache/tests/names.rs`.

## Cost

None that was seen.
