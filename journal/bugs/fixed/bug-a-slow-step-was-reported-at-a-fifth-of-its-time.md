# A slow step was reported at a fifth of its time

Found as: an independent review

## How it showed

Twenty steps took 100 ms each, because the caller's event loop was blocked. Two runs gave ten reports and none. The reports and `lanebreak_step_duration_seconds` said about 20 ms. The guide promises this time as `caller`.

## Cause

A step was timed until some thread had read its last response. When the waiter does not read, the endpoint's own thread does after about 20 ms, which stopped the clock. A blocked Tokio runtime, and a C program that drains its queue late, showed the same.

## Fix

A step lasts until its results are taken. The time from its last call's end until then is added to each call's `caller`. With `arrivals`, each result has its own such time.

Ending every call at the moment of taking would be simpler, but a quick call's wait for a slow one would then be blamed on the caller.

That alone is not enough in Python, where a loop polls the step in one turn and resumes its task in the next, and a thread must first get the GIL back. So the binding takes the step's `Stopwatch`, and stops it as it builds the results.
A Python step that is cancelled is now counted too, as `arrivals` always were.

In C and Go, results are taken when the queue is drained. A goroutine's wait for a processor after that is not counted.

## Test

- `the_time_for_which_a_runtime_was_blocked_is_the_callers_however_the_step_is_awaited`, in `crates/lanebreak/tests/api/slow_steps.rs`
- `test_the_time_for_which_a_loop_was_blocked_is_the_callers`, in `crates/python/tests/test_slow_steps.py`

## Cost

One reading of the clock for each step, or for each result of `arrivals`. A Python step also allocates a list of its calls' slots. Neither was timed.
