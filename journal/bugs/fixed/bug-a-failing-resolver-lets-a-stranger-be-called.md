# While the resolver failed or was slow, a name's calls reached whoever had its old address

Found as: an independent review, hedges-3. It is what was left of once-1 and once-2

## How it showed

A server moved, and another with the same key took its address. With SERVFAIL or a mute name server, all of about 120 calls by name succeeded with the stranger's response. A resolver that answered rightly in 0.3 s cost four or five.

## Cause

A lookup that failed or was late stamped the old answer with the present time. That was meant to keep P164, since nothing told a stranger from a member that had simply never been called.

## Fix

An answer keeps the time at which its lookup began, and a held call leaves only on one that began after its server had the address. Otherwise it ends *not executed* with the resolver's reason, or moves to another member if it may.

A welcome now says for how long the server has had the address. So a server that is older than the last good answer is still called while the resolver is down, as P164 asks.
Its first form [had faults](bug-a-servers-own-word-on-its-age-was-misused.md). See [the decision](../../decisions/an-address-is-trusted-for-a-process.md).

A resolver that answers with an old record is [still open](../open/bug-a-stale-record-lets-a-stranger-be-called.md).

## Test

In `crates/lanebreak/tests/services/reused_addresses.rs`: `a_stranger_is_not_called_while_the_resolver_fails_or_is_silent`, and the three after it.

## Cost

A server that restarts while the resolver is down is not called by name until that answers. Before, it was. No packet has grown.
