# One caller's context variables reached the next caller's request

Found as: an independent review

## How it showed

On an `Endpoint`, a handler set a `ContextVar` to its caller's tenant. Of 50 later requests with no tenant, all 50 ran as that one. An `AsyncEndpoint` and grpcio's thread pool showed none.

## Cause

Handlers, `on_return` and reports of slow steps ran in the lasting context of a reused thread. An `on_return` could also set variables in the thread that had made the call.

## Fix

Each such run gets an empty `contextvars.Context`. Streams and long calls already had a thread each, and a request to an `AsyncEndpoint` a task.

A copy of the context in which the endpoint was made was the other option. It would share mutable values between threads, such as `decimal`'s context, and would make whatever span was open then the parent of every request.
An `AsyncEndpoint` keeps such a copy, as asyncio's own servers do. `progress` runs within the caller's own call, and so in its context.

A first version ran `on_return` through a Python helper. An existing test showed that a Ctrl-C inside the helper was lost, so native code makes that context.

## Test

In `crates/python/tests/test_callables.py`:

- `test_no_request_sees_the_context_variables_of_an_earlier_one`
- `test_no_callback_sees_the_context_variables_of_an_earlier_one_or_sets_its_callers`

## Cost

About 0.16 µs for each call that a thread serves. By `timeit` on Python 3.11, three times in turn on a busy machine, an empty function took 51, 50 and 51 ns.
Behind a new context and one more function it took 232, 186 and 209 ns. An `AsyncEndpoint` makes no new context.
