# After 64 restarts or departures, a client emptied the cache for good

Found as: an independent review of 0e476101, kv-1

## How it showed

One of two servers restarted 64 times, or a list went from 68 servers to 4. A server that never stopped then had 0 of its 40 values, and the client could store nothing until it was closed.

## Cause

Each process was news, and clients and servers remembered 64 and 63 of them. The one that the server had dropped was a gap in its news, so it cleared itself, and dropped another.

## Fix

[Dated facts](../../decisions/a-caches-past-is-dated-facts.md). A view has names and addresses but no processes, so a restart is no news at all. A fact that is told again voids nothing that it had not voided before.

## Test

`no_fault_costs_a_value_while_the_list_stays_and_a_client_runs` in the model, which runs with every bound at 1 and 2. Its first form, in 512ffc19, lost values in 98% of its histories under the old rules.
`a_list_that_loses_most_of_many_servers_keeps_the_values_that_stay` in `crates/cache/tests/histories.rs`.

## Cost

The decision has it.
