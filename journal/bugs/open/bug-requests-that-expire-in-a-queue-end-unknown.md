# Requests that expire in a handler's queue end unknown

Found as: an independent review of 0e476101, core-5 and history-6

Kind: Restarts, failover and the rest

Users see: When an overload of a Python, C or Go server's handlers begins, or a restarted one gets the calls that waited for it, hundreds of calls that never ran can end `TimedOut`, which is *unknown*, where they could have been refused as *not executed*.

## How it showed

64 callers offered a Python server four times what its handler of 2 ms could do. In three runs, 390 to 670 calls ended `TimedOut`, and all but one or two had never run. They came in the first seconds, until the callers' gates had closed.
Threads and asyncio did the same. The outcome is true, but P23 says that the excess is refused. C, Go and Tokio were not run.

In another trial 400 calls by key waited 1.5 s for a drained member's successor, whose handler took 2 ms. In eight restarts of eight, 267 to 314 of them ended unknown, and had never run.
The review took that for [a call that leaves at its last moment](bug-a-call-that-waited-for-a-successor-ends-unknown.md), but the change below removes it.

## Cause

Only `Job::run_on_worker` and `Jobs::watch_backlog` call `refuse_when_late`. A job that goes to `Handler::queued`, as those of Python, C and Go do, or to Tokio's `Spawner`, has no such watch (`lanes/serve/dispatch.rs`).
So its refusal leaves when its turn comes, after its caller has given up.

## What was considered

Watch those jobs too. With one call of `refuse_when_late` before a job is given to its queue, four such restarts left no call unknown, for 267 to 287.
It has not been kept yet, since it puts each request in the watchdog's table, and that cost has not been measured. Watching only behind a backlog would spare it.

## Test

It passes with that change.

    cargo nextest run -p lanebreak --test api turn_in_a_queue
