# A burst of requests makes the endpoint's own calls end up to 0.7 s late

Found as: runtime-1

## How it showed

A host called and served on one runtime. Thousands of requests arrived 50 ms before the deadline of one of its calls, which then ended after 2.3 to 2.6 s.

## Cause

Each request got a task at once, and the caller's task was woken behind all of them in Tokio's FIFO queue. And the reader gave quick handlers their first polls for a whole read without yielding.

## Fix

Requests wait in one queue for each runtime (`serve/spawner.rs`), with 2 to 30 unstarted tasks for each worker. First polls on the reader stop after 2 ms.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_task_that_is_woken_does_not_wait_behind_a_burst_of_requests_for_many_methods` and `a_reader_yields_to_other_tasks_in_a_burst_of_quick_requests`.

    cargo test -p lanebreak --test api deadlines::

## Cost

A lock is taken twice for each request that gets a task. On a runtime that is full of other tasks, requests get a smaller share: beside 200 tasks that compute and yield on two workers, a handler of 60 us served 9,200 to 9,800 a second where it had served 11,300 to 14,200. Alone it served 22,700 to 23,800 where it had served 23,700 to 25,400.
A quick echo did 167,000 to 512,000 a second against 302,000 to 584,000, and was slower in six pairs of seven. Those are debug builds on a noisy machine, before and after all of the runtime's fixes together, and switching single fixes off did not find the cause.

## Review

An independent review read the fix and ran the first case again, which held.
