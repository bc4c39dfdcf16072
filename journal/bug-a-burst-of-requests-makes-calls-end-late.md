# A burst of requests makes the endpoint's own calls end up to 0.7 s late

Found as: runtime-1

Status: mended

## How it showed

A host called and served on one runtime. Thousands of requests arrived 50 ms before the deadline of one of its calls, which then ended after 2.3 to 2.6 s.

## Cause

Each request got a task at once, and the caller's task was woken behind all of them in Tokio's FIFO queue. And the reader gave quick handlers their first polls for a whole read without yielding.

## Fix

Requests wait in one queue for each runtime (`serve/spawner.rs`), with at most 30 unstarted tasks for each worker. First polls on the reader stop after 2 ms.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_task_that_is_woken_does_not_wait_behind_a_burst_of_requests_for_many_methods` and `a_reader_yields_to_other_tasks_in_a_burst_of_quick_requests`.

    cargo test -p lanebreak --test api deadlines::

## Cost

A lock is taken twice for each request that gets a task. On a runtime that is full of other tasks, requests get a smaller share than before. Neither was measured.
