# A slow step was reported at a fifth of its time

Found as: an independent review

## How it showed

Twenty steps took 100 ms each, because the caller's event loop was blocked. Two runs gave ten reports and none. The reports and `lanebreak_step_duration_seconds` said about 20 ms. The guide promises this time as `caller`.

## Cause

A step was timed until some thread had read its last response. When the waiter does not read, the endpoint's own thread does after about 20 ms, which stopped the clock. A blocked Tokio runtime showed the same.
So did a C program that polled 100 ms late: ten steps were counted as 0.17 s, and with the fix as 1.00 s.

In C and Go, calls that fill a buffer were also left out of their step. Two such steps of 200 ms were counted as one of 3 ms.

## Fix

A step lasts until its results are taken. The time from its last call's end until then is added to each call's `caller`. With `arrivals`, each result has its own such time.

Ending every call at the moment of taking would be simpler, but a quick call's wait for a slow one would then be blamed on the caller.

That alone is not enough in Python, where a loop polls the step in one turn and resumes its task in the next, and a thread must first get the GIL back. So the binding takes the step's `Stopwatch`, and stops it as it builds the results.
A Python step that is cancelled is now counted too, as `arrivals` always were.

In C and Go, the same stopwatch includes the calls that fill buffers, and counts cancelled steps too. Results are taken when the queue is drained, so a goroutine's wait for a processor after that is still not counted.
With ten busy goroutines on one processor, ten steps took 2.38, 2.37 and 2.32 s in three runs, and were counted as 2.20, 2.27 and 2.24 s. Closing that gap would need another function in the C interface.

## Test

- `the_time_for_which_a_runtime_was_blocked_is_the_callers_however_the_step_is_awaited`, in `crates/lanebreak/tests/api/slow_steps.rs`
- `test_the_time_for_which_a_loop_was_blocked_is_the_callers`, in `crates/python/tests/test_slow_steps.py`
- `TestAStepIsTimedWithTheCallsThatFillBuffers`, in `go/slow_steps_test.go`

## Cost

One reading of the clock for each step, or for each result of `arrivals`. A step in Python, C or Go also allocates a list of its calls' slots. Neither was timed.
