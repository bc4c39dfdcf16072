# A shed step runs its hedged calls

Found as: an independent review of 0e476101, history-3

Kind: Restarts, failover and the rest

Users see: When a step is shed in an overload, a call of it that has a backup may still run there. That is about one shed step in twenty. Idempotent calls through `any()` or `or_next()` have a backup unasked.

## How it showed

Each step had a call to an overloaded server, and a hedged call to two idle ones. Of 4,112 and 4,082 shed steps, 212 and 210 ran their hedged call on its backup, which is about the budget for hedges. With no backup, none of 8,238 ran in part.
That breaks P25. Each call's outcome is true. [Other steps are shed in part](bug-a-step-can-be-shed-in-part.md) for other reasons.

## Cause

`start_second` in `express/lane/hedges.rs` starts the second leg as a step of its own, both when the first leg is late at a gate and when it has been shed there.

## What was considered

Start no second leg while the first waits at a gate with its step, or after it was shed there. But a backup is wanted where the gate is that of the first leg's own peer, so the cure has to tell the two apart.

## Test

235 of 5,899 shed steps run in part. None does if a second leg starts only once the first has left or its peer is away, and never after a shedding.

    cargo nextest run -p lanebreak-proto does_not_run_its_hedged_call
