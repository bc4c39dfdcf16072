"""Any callable can be a handler, and each run of the application's code has a context of its own."""

import asyncio
import contextvars
import functools
import queue
import sys
from functools import partial

import pytest
from opentelemetry.sdk.trace import TracerProvider

import lanebreak
from lanebreak import errors

TENANT = contextvars.ContextVar("tenant", default=b"nobody")


def decorated(handler):
    @functools.wraps(handler)
    def wrapper(*arguments):
        return handler(*arguments)

    return wrapper


def awaited(handler):
    @functools.wraps(handler)
    async def wrapper(request):
        return handler(request)

    return wrapper


def words(_):
    yield from [b"one", b"two"]


async def async_words(request):
    for word in words(request):
        yield word


async def tool(_):
    await asyncio.sleep(0)
    return b"done"


class Words:
    __call__ = staticmethod(words)

    @decorated
    def method(self, request):
        yield from words(request)


class AsyncWords:
    async def __call__(self, request):
        for word in words(request):
            yield word


class Tool:
    async def __call__(self, request):
        return await tool(request)


traced = TracerProvider().get_tracer("test").start_as_current_span("span")
STREAMS = {
    "decorated": decorated(words),
    "traced": traced(words),
    "object": Words(),
    "decorated method": Words().method,
    "partial of a decorated function": partial(decorated(words)),
    "decorated partial of an object": decorated(partial(Words())),
    "lambda": lanebreak.streaming(lambda request: words(request)),
    "decorated iterator": decorated(lanebreak.streaming(lambda _: iter([b"one", b"two"]))),
}
ASYNC_STREAMS = {
    "async decorated": decorated(async_words),
    "async traced": traced(async_words),
    "async object": AsyncWords(),
    "async lambda": lanebreak.streaming(lambda request: async_words(request)),
    "behind a coroutine": awaited(async_words),
}


def on_a_loop(handlers, ask):
    """Gives what `ask` returns for the address of an `AsyncEndpoint`. It runs on another thread."""

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", handlers) as server:
            return await asyncio.to_thread(ask, server.address)

    return asyncio.run(main())


def on_threads(handlers, ask):
    with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server:
        return ask(server.address)


@pytest.mark.parametrize(("serve", "handlers"), [(on_threads, STREAMS), (on_a_loop, STREAMS | ASYNC_STREAMS)])
def test_a_generator_serves_a_stream_however_it_is_wrapped(client, serve, handlers):
    items = serve(handlers, lambda address: {name: list(client.stream(address, name)) for name in handlers})
    assert items == dict.fromkeys(handlers, [b"one", b"two"])


def test_a_long_call_awaits_a_coroutine_however_it_is_wrapped(client):
    shapes = [decorated(tool), traced(tool), Tool(), partial(Tool()), lambda request: tool(request)]
    handlers = dict(enumerate(map(lanebreak.long_running, shapes)))
    handlers["outermost"] = traced(lanebreak.long_running(tool))
    responses = on_a_loop(handlers, lambda address: [client.long_call(address, name) for name in handlers])
    assert responses == [b"done"] * len(handlers)


def test_a_decorator_that_turns_a_generator_or_a_coroutine_into_a_response_serves_plain_calls(client):
    handlers = {
        "joined": functools.wraps(words)(lambda request: b"".join(words(request))),
        "run": functools.wraps(tool)(lambda request: asyncio.run(tool(request))),
    }
    responses = on_threads(handlers, lambda address: [client.call(address, name) for name in handlers])
    assert responses == [b"onetwo", b"done"]


@pytest.mark.xfail(
    strict=True, raises=errors.HandlerFailed, reason="bug-a-decorated-generator-takes-both-kinds-of-request"
)
@pytest.mark.parametrize(
    ("handler", "how"),
    [
        (functools.wraps(words)(lambda request: b"".join(words(request))), "long_call"),
        (decorated(words), "call"),
    ],
)
def test_a_request_of_the_wrong_kind_does_not_run_a_decorator(client, handler, how):
    with pytest.raises(errors.UnknownMethod):
        on_threads({"it": handler}, lambda address: getattr(client, how)(address, "it"))


@pytest.mark.parametrize(
    ("handler", "how", "advice"),
    [
        (lambda request: words(request), "call", "lanebreak.streaming"),
        (decorated(tool), "call", "AsyncEndpoint"),
        (decorated(async_words), "long_call", "AsyncEndpoint"),
        (lanebreak.long_running(decorated(tool)), "long_call", "AsyncEndpoint"),
        (lanebreak.streaming(lambda _: b"no items"), "long_call", "returns an iterator, not bytes"),
    ],
)
def test_a_result_of_the_wrong_kind_fails_its_call_with_advice(client, handler, how, advice):
    with pytest.raises(errors.HandlerFailed, match=advice):
        on_threads({"it": handler}, lambda address: getattr(client, how)(address, "it"))


def test_a_callable_that_could_never_run_is_refused_as_it_is_given(client):
    for handler in [Tool(), AsyncWords(), partial(Tool()), lanebreak.long_running(Tool())]:
        with pytest.raises(TypeError, match="AsyncEndpoint"):
            client.handle("it", handler)
    for report in [Tool(), partial(Tool()), words]:
        with pytest.raises(TypeError, match="plain function"):
            client.on_slow_step(1, report)
    with pytest.raises(TypeError, match="without `long_running`"):
        lanebreak.long_running(Words())


def test_a_callback_that_only_makes_a_coroutine_is_an_error(client, monkeypatch):
    unraisable = queue.Queue()
    monkeypatch.setattr(sys, "unraisablehook", lambda it: unraisable.put(str(it.exc_value)))
    client.handle("drop", lambda _: None)
    client.call(client.address, "drop", lanebreak.Lent(b"", lambda: tool(None)))
    assert "nothing will run" in unraisable.get(timeout=20)
    client.serve_memory(lanebreak.MemoryStore(1 << 20))
    with pytest.raises(TypeError, match="nothing will run"):
        client.push(client.address, "name", b"", progress=decorated(tool))


def take_over(_=None):
    """Says whose context this is, and leaves its mark in it."""
    found = TENANT.get()
    TENANT.set(b"somebody")
    return found


@pytest.mark.parametrize("serve", [on_threads, on_a_loop])
def test_no_request_sees_the_context_variables_of_an_earlier_one(client, serve):
    def items(_):
        yield take_over()

    def ask(address):
        ways = [(client.call, "call"), (client.long_call, "long"), (client.long_call, "items")]
        return [how(address, method) for how, method in ways * 2]

    handlers = {"call": take_over, "long": lanebreak.long_running(take_over), "items": items}
    assert serve(handlers, ask) == [b"nobody"] * 6


def test_no_callback_sees_the_context_variables_of_an_earlier_one_or_sets_its_callers(client):
    found = queue.Queue()

    def note(*_):
        found.put(take_over())

    client.handle("lend", lambda _: lanebreak.Lent(bytearray(100_000), note))
    client.on_slow_step(0, note)
    for _ in range(2):
        client.step([(client.address, "lend", lanebreak.Lent(bytearray(100_000), note))])
    assert [found.get(timeout=20) for _ in range(6)] == [b"nobody"] * 6
    assert TENANT.get() == b"nobody"
