# Go's gRPC calls were hedged by older rules than plain calls

Found as: an independent review, apps-1, apps-3, relays-7 and relays-9

## How it showed

| Find | What happened |
|---|---|
| apps-1 | The backup's handler said `NOT_FOUND` at once, and the peer's succeeded after 0.1 s. 10 of 26 calls failed |
| apps-3 | The handler took 1 s of a call's 1.8, and the peer was dead. Every call timed out, though the backup was healthy |

## Cause

A whole gRPC call is hedged in `crates/grpc`, which lacked two fixes of the express lane's. Any handler's answer won, and the peer was asked whether it lived only after the delay.

## Fix

Once both legs have begun, an error waits for the other. One task pings a peer for all its calls. A call that is not yet late goes to its backup once the peer has been silent for an eighth of its time, but 0.2 to 0.9 s.

A review of the first version found two faults, which are mended too:

| Find | What happened | Now |
|---|---|---|
| relays-7 | Each call pinged for itself, and most of 8,000 slow calls timed out | The pings are shared |
| relays-9 | A pause of 0.5 s sent all 400 running calls to the backup | A call that has the time sits that out |

## Test

`go/lbgrpc/hedges_test.go`, and `slow_hedged_calls_share_the_pings_of_their_peer`:

    scripts/test languages
    cargo nextest run -p lanebreak-grpc share_the_pings

## Cost

A peer that has slow hedged calls gets 40 pings a second. A call whose one handler has failed [lasts as long as the other](../open/bug-a-handlers-error-waits-for-a-dead-backup.md).
