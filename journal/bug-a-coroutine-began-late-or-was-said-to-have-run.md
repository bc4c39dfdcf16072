# A coroutine began after its deadline, or was said to have run though it never began

Found as: an independent review

Status: mended

## How it showed

Five requests waited at an `AsyncEndpoint`, for an `async def` handler.

- If the first computed past their deadline, the other four still began (P13, P91). So did generators and long calls, after their timeout.
- If the first closed the endpoint, the other four began after `close` had returned.
- If their tasks were cancelled, as in a shutdown, the four never began. Yet their callers were told *executed*, and one-way messages succeeded and were lost (P16, P87).

## Cause

The loop started up to 64 requests, and made a task for each. Starting is where the deadline is checked and "not executed" stops being true, but a task begins later, or never. [A tower service](bug-a-tower-service-starts-late-or-is-said-to-have-run.md) had the same fault.

## Fix

The task of a coroutine function or a generator starts its request itself, just before the handler's first line. A plain function still runs at once, and has then begun, even if it returns an awaitable.

If the task is cancelled before that, a call is *not executed*. A stream is already open and cannot be refused, so it goes back to the queue, like one that has just arrived.

## Test

In `crates/python/tests/test_handlers.py`:

    scripts/test-python -k 'does_not_begin or never_began'

## Cost

One more object for each request to an event loop, and one more frame for a coroutine. Not measured.
