# A `Lent` message never came back if its coroutine ended before its first step

Found as: an independent review, layers-3

## How it showed

After `create_task(endpoint.call(..., Lent(...)))` and `cancel()` in one turn, or `wait_for` with no time, `on_return` was never called. Nor was it after a peer, method or option of the wrong type.

## Cause

Only the native call undertook to return a message. A coroutine that never begins does not make that call, and a wrong type is refused before its body.

## Fix

An asyncio method looks for `Lent` among its arguments when it is called. If it finds one, it wraps the coroutine in an object that returns the message when it is thrown into, closed or dropped before its first step.
A call that raises returns each message that no operation has taken.

| Option | Why not |
|---|---|
| Return a `Lent` that is dropped unused | A cancelled task's traceback keeps it alive. And a program that decides not to send it would get its buffer back twice |
| Run the coroutine up to a first `yield` at once | It can then no longer be awaited |
| A plain function that returns the coroutine | `inspect.iscoroutinefunction` would deny it. A subclass of `functools.partial` passes |

A `Lent` that an earlier call has used is not returned a second time by a call with a wrong type.

## Test

The first two tests of `crates/python/tests/test_lent.py`.

## Cost

A call of a Python function and a native one for each asyncio call, and one more Python frame for any call.
