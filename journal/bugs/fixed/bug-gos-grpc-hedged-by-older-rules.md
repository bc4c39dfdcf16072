# Go's gRPC calls were hedged by older rules than plain calls

Found as: an independent review, apps-1 and apps-3

## How it showed

| Find | What happened |
|---|---|
| apps-1 | The backup's handler said `NOT_FOUND` at once, and the peer's succeeded after 0.1 s. 10 of 26 calls failed |
| apps-3 | The handler took 1 s of a call's 1.8, and the peer was dead. Every call timed out, though the backup was healthy |

## Cause

A whole gRPC call is hedged in `crates/grpc`, which lacked two fixes of the express lane's. Any handler's answer won, and the peer was asked whether it lived only after the delay.

## Fix

Once both legs have begun, a backup's error waits for the peer, and the peer's for a backup that is not silent. A call pings its peer from 25 ms on, and calls its backup when a ping has had no answer for 250 ms.

## Test

`go/lbgrpc/hedges_test.go`:

    scripts/test languages

## Cost

A slow hedged call costs about four pings a second. A call whose one handler has failed lasts as long as the other.
