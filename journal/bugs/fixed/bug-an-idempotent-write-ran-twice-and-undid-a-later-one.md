# An `IDEMPOTENT` write of `lbgrpc` ran twice, and undid a later one

Found as: an independent review of 0e476101, suspects-2

## How it showed

One client made one `Put` at a time through `Any`, and a member was paused for 0.2 s. In 23 of 90 pauses, `Put(n)` and `Put(n+1)` both succeeded and the store ended with `n`.

## Cause

Any `idempotency_level` gave a method a backup. `IDEMPOTENT` is gRPC's usual mark for a write, which is safe to repeat only while no other write comes between.

## Fix

Only `NO_SIDE_EFFECTS` gives a backup unasked. A method that the endpoint's `Config.Idempotent` lists keeps its backup, and so does any peer that was given one. No write was then undone in 30 pauses.

tonic's channel and the proxies read no such option, and never have a backup. `proxy in` repeats only a call that was not executed.

## Test

`TestOnlyAReadOrAMethodThatTheCallerDeclaresGetsABackupAndOnlyAmongReplicas` in `go/lbgrpc`.

## Cost

An `IDEMPOTENT` method waits for a paused member, until the caller lists it.
