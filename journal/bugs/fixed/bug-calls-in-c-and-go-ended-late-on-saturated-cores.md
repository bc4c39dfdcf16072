# Calls in C and Go ended late on saturated cores

Found as: an independent audit

Kind: Late ends and late starts

Users see: On saturated cores, calls in C and Go could end 0.1 to 0.6 s late, and a Go handler could begin after its deadline.

## How it showed

[The audit's](../../runs/the-first-whole-audit.md) scene `languages` had 133 such calls and one such handler. Four busy loops on each of its ten cores bring the late calls back at will.

## Cause

The question was whether the library's hand-offs were late, or the caller's threads. Each late call was stamped at every hand-off, beside `perf`'s record of the scheduler. The hand-offs were.

| | What the trace showed |
|---|---|
| C | The ten late steps outside a pause had all ended within 41 ms of their deadlines. They then waited 128 to 220 ms in the completion queue. Both polling threads were runnable, and each ran for about 10 ms, on the requests that were ahead in the one list |
| Go | The goroutine that polls came up to 360 ms late. One that is woken by the network, or loses its processor in C, goes to Go's global queue |
| Go | Some calls entered the library up to 400 ms late, by way of the goroutine that sends a batch. A call with no deadline counted its two seconds from then |
| A Go handler | Its request was copied after the last check of its deadline, and the collector can hold up a goroutine that allocates. This was found by reading: its test then showed 7 late starts in 8 |

## Fix

- Completions and requests are two lists, which take turns. A strict priority could starve the requests.
- A Go step that is due sends its own batch and polls for its own completion. Its time counts from its start.
- A Go handler's deadline is checked again just before it begins, and `lb_expire` then answers "not executed".

| 25 s of that scene with the busy loops, seed 9417 | Before | Before, with the trace | After |
|---|---|---|---|
| Calls that broke Ends | 167 | 68 | 0 |
| Calls over 100 ms late while sleeping threads were on time | 712 | 386 | 0 |

Two later runs, with other seeds, had 0 and 3 that broke Ends, and 477 and 133 of the second kind. Those three were in Go, and [stay open](../open/bug-a-go-call-waits-for-a-round-of-a-busy-scheduler.md).
Two Python calls, which the same audit found 20 ms over the limit, were not traced. They had waited 86 ms for a core.

## What failed

The first guess was that a thread which stops in a drain keeps the others from being woken. The trace showed no sleeping poller.

One timer for the endpoint, which polled every 10 ms, did not help Go. Only the last of the timers that fire together has its goroutine run next, so any other timer can stop such a chain for a round.

With one processor and 30 goroutines that never yield, eight calls with timeouts of 30 ms still see 2 to 7 rounds of the scheduler pass. The caller's own goroutine loses its processor in C, or is passed over.
That is the open entry's test. The test of this fix stops the other goroutines altogether.

## Test

- `crates/completion/tests/queue.rs`: `neither_operations_nor_requests_wait_behind_a_backlog_of_the_other`
- `go/submission_test.go`: `TestACallEndsWithoutTheHelpOfAnotherGoroutine`
- `go/endpoint_test.go`: `TestAHandlerDoesNotBeginAfterItsDeadlineWhileTheCollectorHoldsItUp`

## Cost

A Go step that has to wait sets a timer, and a batch of lone calls has a goroutine.
