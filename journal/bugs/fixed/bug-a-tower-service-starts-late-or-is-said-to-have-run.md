# A tower service starts after its deadline, or is "executed" without having run

Found as: runtime-5

## How it showed

Behind `concurrency_limit`, 18 of 19 waiting requests started 301 ms after their deadline, and some after `close` had returned. One that was cancelled while it waited ended "executed", though the service was never called.

## Cause

`poll_ready` was awaited after `Job::start`, which is where "not executed" stops being true and the deadline is checked.

## Fix

A request waits for its service before `Job::start`, and stops waiting if it is cancelled. A service that fails in `poll_ready` was not called either, so its call is "not executed" and the error is logged.

## Test

`crates/lanebreak/tests/api/readiness.rs`: `a_service_that_becomes_ready_after_the_deadline_is_not_called` and its neighbours.

    cargo test -p lanebreak --test api readiness::

## Cost

Two more allocations for each request to a tower service, not measured. Requests that wait for readiness now count towards `handler_queue`. An error of `poll_ready` no longer reaches the caller.

## Review

An independent review ran a stress of 44,400 calls with short timeouts, cancellations, names, four kinds of handler, closes, drains and runtimes that shut down. One handler was a service with a concurrency limit of 1. No call that had run was "not executed", and none that had not was "executed".
