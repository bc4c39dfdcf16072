# Go's gRPC calls met again ten bugs that streams had mended

Found as: an independent review, grpc-1, grpc-9, grpc-12, grpc-13, grpc-14, clients-5, clients-6, clients-9, clients-11, clients-13, clients-15 and operator-14 (design-6 to design-11)

## How it showed

| Find | What happened | Test in `go/lbgrpc` |
|---|---|---|
| grpc-1 | One call ran a plain handler of the same name seven times | `TestAPlainHandlerOfTheSameNameIsNotRun` |
| grpc-12 | One client's slow calls held 3 GB at a server with 64 MiB | `TestARequestCountsAgainstTheMemoryUntilItsHandlerReturns` |
| clients-5 | A pause of 3 s lost the responses of handlers that had run | `TestAQuickHandlersResponseOutlastsAPauseWhileItTravels` |
| clients-6 | A pause gave `DEADLINE_EXCEEDED` to calls with no deadline | `TestAPauseGivesNoDeadlineToACallThatHasNone` |
| clients-9, grpc-9 | A slow call failed when its server's name moved on | `TestACallStaysWithItsServerWhenTheNameMovesOn` |
| clients-11 | A call by key gave up after 0.9 s on an owner that was restarting | `TestACallByKeyWaitsForItsOwnerToRestart` |
| clients-13 | A handler's deadline was late by the wait for its server | `TestTheWaitForAServerCountsAgainstTheHandlersDeadline` |
| grpc-13 | After a pause, handlers began late with their whole timeout | `TestAHandlerDoesNotBeginAfterItsDeadline` |
| grpc-14 | An overload cancelled the running handlers of a live client | `TestACallThatHasBegunOutlastsAnOverload` |
| clients-15, operator-14 | The rule `/package.Service/*` allowed nothing | `TestARuleMayAllowAWholeService` |

## Cause

`lbgrpc` had a second protocol for long calls, with its own tickets, holds, refusals and statuses.

## Fix

The calls travel on `crates/stream` and `crates/grpc`, and the tickets are deleted: see [the decision](../../decisions/grpc-in-go.md). A request counts against the memory until its handler returns. An innermost interceptor checks the deadline once more.

The first version sometimes gave `CANCELLED` at a deadline, in 5 runs of 20 of the tests on crowded cores. `ServeHTTP` cancels its own context when the request's ends, and could do so before the deadline had reached it.
A handler's context now always blames a deadline that has passed (`TestEveryCallThatRunsOutOfTimeSaysSo`).

The move alone did not mend grpc-14, though its test passed. In the review's own scene, 45 and 49 of the 50 calls still failed: 20,000 new calls a second queued at the client's one thread, ahead of the heartbeats.
A new call now waits aside while over 1,024 tasks are ready there, and all 50 succeeded in 3 runs of 3 (`a_call_that_has_begun_outlasts_a_flood_of_new_calls_at_its_client` in `crates/grpc/tests/unary.rs`).

## Test

Those above:

    scripts/test languages

## Cost

Time, as [the decision](../../decisions/grpc-in-go.md) shows. A server runs at most 32,768 handlers, and metadata may have 1 MiB. Lanebreak's own metrics no longer tell gRPC's methods apart. Old and new `lbgrpc` cannot call each other.
