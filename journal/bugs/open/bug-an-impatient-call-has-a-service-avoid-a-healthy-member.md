# One impatient call has a service avoid a healthy member

Found as: an independent review of 0e476101, history-2

Kind: Restarts, failover and the rest

Users see: If a call with a timeout of a few milliseconds runs out during its first handshake with a member, the service avoids that member for about 20 ms. Other calls then move to another member, or with `fail_fast` end `Unreachable`.

## How it showed

A key's owner was 10 ms late, and one call with a timeout of 4 ms ran out during its handshake. The owner then answered a direct call. Yet the next call by key failed at once, or with `or_next()` ran on the other member.
That happened in 40 trials of 40, and in none without the impatient call. The guide says that a member counts as silent after 0.1 s.

## Cause

A call that expires during a handshake ends `Unreachable`, however briefly it has waited (`review_bundle` in `express/caller/timeouts.rs`). `Attempt::on_refusal` then avoids the member for every caller, until the keeper looks at its ping.

## What was considered

End such a call as `Expired`, which also gives its caller the true reason. Or avoid a member only if the monitor shows 100 ms of silence.
Names and the cache's client take `Unreachable` as the sign that a peer has gone, so the first must not hide a dead peer from callers whose timeouts are all short.

## Test

It asks that the refusal does not show the peer away, and passes if a call with a timeout under 100 ms ends `Expired`. A cure in the service alone must move the test there.

    cargo nextest run -p lanebreak-proto gives_a_handshake_four
