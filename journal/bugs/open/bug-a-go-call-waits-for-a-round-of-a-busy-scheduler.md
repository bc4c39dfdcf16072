# A Go call can wait for a round of a busy scheduler

Found as: an independent audit

Kind: Late ends and late starts

Users see: In a Go program with far more busy goroutines than processors, a call can end one round of Go's scheduler late, which can be hundreds of milliseconds. A busy host that wakes from a pause can so end its overdue calls up to 0.45 s later. A step's metrics leave out its goroutine's last such wait.

## How it showed

It is what remains of [the late ends in C and Go](../fixed/bug-calls-in-c-and-go-ended-late-on-saturated-cores.md). In three runs of the audit's scene `languages`, with two or four busy loops on each core,
three of 244,000 calls ended 101 to 102 ms later than their controls excuse, where 100 are allowed. All were gRPC calls of one host, within a quarter of a second. They were not traced.

With four busy loops, 500 to 850 requests also took over 500 ms to reach their handlers. In the run that was examined, all fell in the first two seconds, and those of three callers arrived at one instant, in Rust and in Go.
That suggests that the servers' threads had no core, but it was not traced either. Two loops did not show it.

The whole audit of e73bcd7c, with seed 9641 and no busy loops, broke Ends for 199 calls of one Go host. It had two cores, and woke from a pause of 1.7 s with about 240 steps overdue.
They ended over the next 0.44 s, in which a thousand handlers ran too. Each overdue step polls for itself, and whether so many calls into C make that worse has not been measured.

The library stops a step's clock when the queue is drained, which is before that wait. With ten busy goroutines on one processor, [steps were counted 3 to 7% short](../fixed/bug-a-slow-step-was-reported-at-a-fifth-of-its-time.md).

## Cause

In Go's trace of the test below, the caller's own goroutine loses its processor while it is in C, and returns by way of the global queue. Or its timer fires together with another, and only the last has its goroutine run next.

## What was tried

A call that is due now needs no other goroutine. Go offers no way to keep a processor during a call into C, or to give a goroutine priority.

Two more designs were measured with the test's load, built without the race detector. Each made 1,800 calls of 30 ms to a dead peer, on busy cores:

| | Waited for a round | Ended *unknown*, for *not executed* |
|---|---|---|
| A plain timer | 0 | |
| The package | 9 | 0 |
| A lone call does not poll for its reply | 3 | 0 |
| Another goroutine enters C, and the caller leaves 25 ms after its deadline | 0 | 31 |

The last is the commit "Try ending a Go call without entering C". It is as prompt as a timer, but only by ending a call without its outcome. A step would so lose the responses that had arrived, and a call with `Into` cannot leave at all. It was not kept.

The race detector shuffles Go's queue. With it half of the calls wait in every design, and three quarters of plain timers do. The test is built so, and therefore overstates the bug.

## Test

`test_a_go_call_ends_without_waiting_for_a_round_of_a_busy_scheduler`, in `lab/languages/test_libraries.py`, is an expected failure.

    scripts/test languages
