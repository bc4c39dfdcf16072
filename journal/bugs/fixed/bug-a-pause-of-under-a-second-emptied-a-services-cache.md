# A pause of under a second emptied a service's cache

Found as: an independent review, engines-9 and tokens-3. [Rules 4 and 6](../../decisions/a-cache-believes-only-its-witnesses.md) had made it

## How it showed

The only client was paused for 0.85 s. After three pauses of eight, all 120 values missed (P69). The guide allows that only after a second.

## Cause

The second was counted from the last heartbeat, which may be a quarter of a second before the pause.

## Fix

A client's word lasts for a lease and a heartbeat (`LAPSE_AFTER`), and a key that has moved waits as much longer.
At first only rule 6 had that. If one server restarted during such a pause, rule 4 then still emptied the others (tokens-3).

## Test

`a_pause_of_under_a_lease_costs_no_value_wherever_it_begins` in `crates/cache/src/ownership/model_tests`.

## Cost

A store that waits for a handover waits 1.5 s, where it waited 1.25 s. The first one of a service's cache does.
With a member coming or going every 1.4 s, 7 batches of 11 then failed in part, where 2 of 18 had.
