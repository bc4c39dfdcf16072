# A coroutine began after its deadline, or was said to have run though it never began

Found as: an independent review

## How it showed

Five requests waited at an `AsyncEndpoint`, for an `async def` handler.

- If the first computed past their deadline, the other four still began (P13, P91). So did generators and long calls, after their timeout.
- If the first closed the endpoint, the other four began after `close` had returned.
- If their tasks were cancelled, as in a shutdown, the four never began. Yet their callers were told *executed*, and one-way messages succeeded and were lost (P16, P87).

## Cause

The loop started up to 64 requests, and made a task for each. Starting is where the deadline is checked and "not executed" stops being true, but a task begins later, or never. [A tower service](bug-a-tower-service-starts-late-or-is-said-to-have-run.md) had the same fault.

## Fix

Each request has a task, which starts it just before the handler's first line.

If the task is cancelled before that, a call is *not executed*. A stream is already open and cannot be refused, so it goes back to the queue, like one that has just arrived.

## Test

In `crates/python/tests/test_handlers.py`:

    scripts/test-python -k 'does_not_begin or never_began'

## Cost

A plain function now takes a task too, and one more turn of the loop. An endpoint that called itself 2,000 times took 51 to 55 us of its loop's processor time for each call to one, against 39 to 41 before the review.
For a coroutine it took 53 to 54 us, against 46 to 48. Those are three runs each of a test build, on a busy machine, and not in turn. The guide's figures for asyncio are older.

## Review

An independent review saw each test fail without its fix, and found more cases that were left.

- A task that is cancelled before it begins holds its request for as long as the program holds that task. Its stream then never went back to the queue, and `drain` hung. The task's end now gives the request up.
- A generator could begin after `close`, if the thread that ends streams was slow to get a core. Starting a request now checks that its endpoint is open.
- A plain function that returns a coroutine, as a `lambda` or a decorator does, still ran at once, and its coroutine began late or never: four one-way messages of five were lost. Nothing tells such a function from another before it is called, so every handler now runs in a task.
- A generator could begin just after its deadline, before the timer had ended its stream. Starting a stream now reads the clock, on threads too, and its client times out.

Their tests:

    scripts/test-python -k 'keeps_a_task or generator_does_not_begin or behind_a_plain'

A second review ran handlers of each shape on Python 3.11, and on 3.13 with eager tasks. Their order, their context, `handler_queue` and cancellation held, no task was collected or left over, and `KeyboardInterrupt` and `SystemExit` stopped the loop.
With eager tasks a waiting handler may still begin while `asyncio.run` cleans up after those. Of 640 streams behind a blocked loop, none began late, and each that failed had timed out.

The test of the timer counted late starts, and could have failed by chance. It now stops the timers' thread and allows none: without the fix all five streams begin.
