# A server's word on its age was believed when it need not be, and ignored when it was needed

Found as: an independent review, tenants-1, tenants-2, tenants-3, tenants-7 and tenants-8. [The fix of hedges-3](bug-a-failing-resolver-lets-a-stranger-be-called.md) had made them

## How it showed, and why

| | Showed | Cause |
|---|---|---|
| 1 | With healthy DNS, 50 of 50 calls ran on a standby to which the address had floated | An old process needed no lookup at all |
| 3 | With DNS down or slow, healthy servers of the last release could not be called | They state no age, and so counted as new |
| 7 | An outage of DNS took away members that had restarted well before it | A successor's age was never believed |
| 2, 8 | A host that was replaced by one of another name cost 30 s of errors, and stale records still got through | A guess from hosts' names |

## Fix

A new process always prompts a lookup. Its age counts only if that fails or is late, and not if the caller has seen another there since. An alias, or an address that the host lacked at the start, has no age.
Where a welcome states none, its clock is a lower bound. The guess from hosts' names is gone.

## Test

In `crates/lanebreak/tests/services/reused_addresses.rs`: `a_servers_age_does_not_stand_in_for_a_lookup_while_the_resolver_answers`, and the next, whose welcome has a watermark and so only a clock.

## Cost

A service's first call to each member waits for a lookup. The clock wraps every 71 minutes, so an older server is refused if that has happened since the last good answer.
