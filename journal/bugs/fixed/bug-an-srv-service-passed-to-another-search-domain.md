# An `srv:` service passed to the next search domain, whose servers then ran its calls

Found as: an independent review of 0e476101, reports-1 and design-1

## How it showed

With `search team.test shared.test`, the records of `_rpc._udp.kv.team.test` went, as when no pod of a headless service is ready. Within 3 s calls succeeded at the server of `shared.test`, with keys and with certificates. `dns:` in the same process kept to its own.

## Cause

The rule that [a name keeps to its domain](bug-a-failing-zone-gave-a-service-another-zones-members.md) was written inside the resolver for hosts. `srv:` came later, and walked the whole search list at each lookup.

## Fix

`Search` (`names/search_list.rs`) owns the rule, and nothing else can read the search list. It gives the full names whose answers count, up to the one that last answered. Both kinds of lookup use it.
A record's target is a full name, so it needs no search.

## Test

    cargo test -p lanebreak --test services srv::a_short_name

## Cost

None in speed. A service whose records move to a later domain on purpose must be made anew, as one from `dns:` must.
