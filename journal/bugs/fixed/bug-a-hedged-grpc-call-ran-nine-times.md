# A hedged gRPC call in Go ran nine times on one server, and ended "not executed"

Found as: an independent review, clients-1 (and the warning C20). A review of the fix found rpcs-8

## How it showed

The backup was in `GracefulStop`, and the healthy peer's handler took 200 ms. Three calls of four ran nine times each.

## Cause

A stopping server refused a call in an ordinary response. The hedge took that for the first success and cancelled the other leg, and the client believed the refusal for both and sent the call again.

## Fix

The whole gRPC call is hedged, in `crates/grpc/src/unary/hedge.rs`, with the core's own `HedgePolicy`. Only a handler's answer wins, each server is called once, and the client repeats nothing but for `WaitForReady`.
A backup now suits handlers of any length. See [the decision](../../decisions/grpc-in-go.md).

Hedging only a stream's `Open` was weighed and dropped: streams refuse in a response too, and a server that died after its `Open` would cost the call.
The first version compared the peers' names, and its test showed that `127.0.0.1` with the backup `localhost` ran twice. Now a ping to each gives its address.

It also tied a service's call to two members. With two of four down, up to 18 calls of 100 failed (rpcs-8). A call that neither has executed now moves on (`TestAHedgedCallMovesOnFromTwoMembersThatAreDown`).

## Test

`TestAHedgedCallRunsOnceOnAHealthyServerWhileTheOtherStops` and `TestAHedgedCallIsNotExecutedOnlyIfNeitherServerBeganIt` in `go/lbgrpc/peers_test.go`:

    scripts/test languages

## Cost

A second call leaves one round trip later, after two pings. Once the budget is spent, a dead peer that is not yet suspect costs each call 50 ms. A call that its peer refuses as overloaded goes to the backup whatever the budget.
