# One lookup through a service later cost a list of addresses its values

Found as: an independent review of 0e476101, kv-5

## How it showed

A role that may only look up asked once through a `Service`. Nine seconds later B restarted, and a client of the fixed list, which was open all along, had lost all of A's values.

## Cause

That lookup marked A as a server that needs heartbeats, for its life. An idle client with a list of addresses sent none.

## Fix

Every client sends heartbeats. A server only keeps the record of them, and each reader sets its own floor by that.

## Test

`a_lookup_through_a_service_costs_a_list_of_addresses_nothing_when_a_server_later_restarts` in `crates/cache/tests/histories.rs`.

## Cost

An idle client with a list of addresses makes four short calls a second to each server, as the guide had always said.
