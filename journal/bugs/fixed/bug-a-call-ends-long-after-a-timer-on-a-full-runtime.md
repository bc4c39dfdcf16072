# On a runtime full of the application's tasks, a call ends 0.5 s after a timer does

Found as: runtime-2

## How it showed

Beside 8,000 tasks of 150 us on two workers, a call ended after 2.39 to 2.66 s, and a Tokio timer after 1.92 s.

## Cause

A waking from the endpoint's own thread goes to the end of Tokio's global queue. A timer's goes to a worker's own queue.

## Fix

While the global queue is deep, wakers are handed to a task that the runtime's I/O driver wakes (`express/relay.rs`). If that has not run after 80 ms, the watchdog calls them.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_call_that_ends_does_not_wait_behind_all_of_the_applications_tasks`.

    cargo test -p lanebreak --test api deadlines::

## Cost

Two descriptors and a task for each runtime that calls, and a lookup for each call that a task sleeps on. Not measured. It needs a runtime that is known to have I/O, and does nothing for the future of `block_on`, which is in no queue.

## Review

An independent review found a lost waking. The fallback was the own thread's, so while that thread was stopped, a call on another executor inside a full runtime never ended, though the guard had filled its slot. The fallback is now a deadline of the watchdog's. `a_call_ends_on_another_executor_inside_a_full_runtime_though_the_own_thread_has_stopped` (`express/deadlines_tests.rs`) hung without that.
The earlier test of the fallback slept while its waiter was still polling the socket, and so need not have reached the relay. It now waits that out.
A second review read the watchdog's part for lost wakings, and found none.
It checked the changed test, which had lost the case of a waiter that sleeps at once. It now has both cases.
