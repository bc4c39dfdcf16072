# A wrapped handler was accepted, and then failed every request

Found as: two independent reviews

## How it showed

A generator function behind a decorator, such as OpenTelemetry's, or as an object's `__call__`, ended every stream with `UnknownMethod`. `long_running` of a decorated coroutine function failed as "executed", and the coroutine never ran.

## Cause

`inspect` was asked about the outermost callable alone.

## Options

1. **Follow `__wrapped__`, and believe the innermost function.** That breaks handlers that work: a decorator may join a generator's items into one response, or run a coroutine by `asyncio.run`.
2. **Give every handler both streams and plain calls.** A stream to a plain handler would then run it, where it is now "not executed". Every server would also start the streams' thread.
3. **Believe only what is certain, and let the result decide the rest**, which was kept.

## Fix

`_callables.py` is the one place that judges a callable. A partial, a method and `__call__` are certain to return what the function behind them does.
A decorated generator function is given both streams and plain calls (`Handler::or_plain`), so its caller chooses. An event loop awaits whatever is awaitable, and a stream may be any iterator.
A lambda shows nothing, and is declared with `lanebreak.streaming`.

A result of the wrong kind fails its call with an error that says what to change. So does a report, an `on_return` or a `progress` that only makes a coroutine or a generator.
`lanebreak.grpc` still asks `inspect`, since it must judge a handler exactly as grpcio does.

## Test

`crates/python/tests/test_callables.py`, from `test_a_generator_serves_a_stream_however_it_is_wrapped` to `test_a_callback_that_only_makes_a_coroutine_is_an_error`.

## Cost

A plain call pays for one more Python call. The [figure](bug-context-variables-passed-between-callers.md#cost) includes it.
