# A request that waits too long for a worker ends "unknown", not "not executed"

Found as: runtime-14

## How it showed

With all 512 workers taken, a further request ended "unknown", though it never ran and the guide says "not executed".

## Cause

Only a worker gave that verdict, when it took the request, which was after the caller had given up.

## Fix

The serving partition refuses a request that is still waiting shortly before its deadline (`serve/worker_waits.rs`). One atomic flag decides between that and a start.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_request_that_runs_out_of_time_waiting_for_a_worker_is_not_executed`.

    cargo test -p lanebreak --test api deadlines::

## Cost

A request loses the last eighth of its wait, at most 50 ms. Each request for a worker costs an entry in two tables, not measured. A refusal that is lost or late still leaves "unknown".

## Review

An independent review read the fix and ran the first case again, which held. The early refusal can fail a call whose worker would have come in the last eighth of its time, at most 50 ms.
