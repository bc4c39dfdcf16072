# A decorated generator function takes both kinds of request

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If a Python handler is a generator function behind a decorator, a plain call to its stream, or a stream to its plain method, runs the decorator and raises `HandlerFailed`. It should end *not executed*.

## Cause

`functools.wraps` shows that there is a generator function behind a decorator, but not whether the decorator passes the generator on or joins its items. Only running the decorator tells.
So [such a handler is given both kinds of request](../fixed/bug-a-wrapped-handler-failed-every-request.md). The outcome that its caller is told, "executed", is true.

## Options

bcfcbf23 took every such handler for a plain one. That kept Q58 for decorators that join, and failed every stream behind one that passes on, as tracing decorators do. Taking each for a stream would break the programs that join.

An application can say which it has: `lanebreak.streaming(handler)` for a stream, and `lambda request: handler(request)` for a plain method.

## Test

`test_a_request_of_the_wrong_kind_does_not_run_a_decorator`, in `crates/python/tests/test_callables.py`, is an expected failure.

    scripts/test-python -k wrong_kind
