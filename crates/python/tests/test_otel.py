"""The traced endpoints give the spans that their guide says, and behave as the plain ones do."""

import asyncio
import contextlib
import inspect
import itertools
import sys
import time

import pytest
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import lanebreak
from lanebreak import errors, otel

KEY = lanebreak.generate_key()
EXPORTER, PROVIDER = InMemorySpanExporter(), TracerProvider()
PROVIDER.add_span_processor(SimpleSpanProcessor(EXPORTER))
trace.set_tracer_provider(PROVIDER)
TRACER = trace.get_tracer("test")


@pytest.fixture(autouse=True)
def no_spans():
    EXPORTER.clear()


def get(request):
    with TRACER.start_as_current_span("work"):
        return request.body


def fail(_request):
    raise lanebreak.Status(404, "no such shard")


def tokens(_request):
    yield b"one"
    with TRACER.start_as_current_span("work"):
        yield b"two"


def breaks(_request):
    yield b"one"
    raise ValueError("no more")


def endless(_request):
    while True:
        yield bytes(100_000)


async def get_later(request):
    await asyncio.sleep(0)
    return get(request)


async def tokens_later(request):
    for token in tokens(request):
        await asyncio.sleep(0)
        yield token


HANDLERS = {"get": get, "fail": fail, "tokens": tokens, "breaks": breaks, "endless": endless}


def assert_traced(*expected):
    """Each span is the names from its root down to it. A handler's is in brackets, and an error's type follows."""

    def path(span):
        name = f"[{span.name}]" if span.kind is trace.SpanKind.SERVER else span.name
        return f"{path(by_id[span.parent.span_id])} {name}" if span.parent else name

    def error(span):
        return "" if span.status.is_ok else f": {span.attributes['error.type']}"

    give_up_at = time.monotonic() + 20
    while len(spans := EXPORTER.get_finished_spans()) < len(expected) and time.monotonic() < give_up_at:
        time.sleep(0.01)
    by_id = {span.context.span_id: span for span in spans}
    assert sorted(path(span) + error(span) for span in spans) == sorted(expected)
    EXPORTER.clear()


@pytest.fixture
def endpoint():
    with otel.Endpoint("127.0.0.1:0", HANDLERS, key=KEY) as endpoint:
        yield endpoint


def test_a_handlers_work_descends_from_its_callers_span(endpoint):
    with TRACER.start_as_current_span("turn"):
        assert endpoint.call(endpoint.address, "get", b"body") == b"body"
    assert_traced("turn", "turn get", "turn get [get]", "turn get [get] work")
    with pytest.raises(errors.HandlerFailed):
        endpoint.call(endpoint.address, method="fail")
    assert_traced("fail: HandlerFailed", "fail [fail]: Status")


@pytest.mark.parametrize("kind", ["step", "arrivals"])
def test_a_step_is_one_span_that_fails_with_any_of_its_calls(endpoint, kind):
    results = getattr(endpoint, kind)([(endpoint.address, method, b"") for method in ["fail", "get"]])
    assert len(list(results)) == 2
    assert_traced(f"{kind}: HandlerFailed", f"{kind} [fail]: Status", f"{kind} [get]", f"{kind} [get] work")


def test_a_streams_spans_last_until_it_ends_or_fails(endpoint):
    stream = endpoint.stream(endpoint.address, "tokens")
    assert (next(stream), stream.peer) == (b"one", endpoint.address)
    assert not any(span.kind is trace.SpanKind.CLIENT for span in EXPORTER.get_finished_spans())
    assert list(stream) == [b"two"]
    assert_traced("tokens", "tokens [tokens]", "tokens [tokens] work")
    stream = endpoint.stream(endpoint.address, "breaks")
    for _ in range(2):
        with pytest.raises(lanebreak.Error):
            list(stream)
    assert_traced("breaks: HandlerFailed", "breaks [breaks]: ValueError")


@pytest.mark.parametrize("closes", [True, False])
def test_a_stream_that_is_closed_or_dropped_ends_its_spans(endpoint, closes):
    streams = [endpoint.stream(endpoint.address, "endless")]
    next(streams[0])
    streams[0].close() if closes else streams.clear()
    assert_traced("endless", "endless [endless]")


# Python ignores an interrupt that lands in a finalizer.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("kind", ["stream", "arrivals"])
@pytest.mark.parametrize("awaits", [False, True])
def test_items_never_look_complete_with_one_missing_wherever_their_reading_is_interrupted(
    endpoint, kind, awaits
):
    def interrupt(frame, event, _):
        nonlocal places_left
        if event in ["call", "c_return"] and frame.f_code.co_filename == otel.__file__:
            places_left -= 1
            if places_left < 0:
                raise InterruptedError

    async def read(items, into, profile=None):
        sys.setprofile(profile)
        try:
            if awaits:
                async for item in items:
                    into.append(item)
            else:
                into.extend(items)
        finally:
            sys.setprofile(None)

    async def attempt():
        async with otel.AsyncEndpoint("127.0.0.1:0", key=KEY) as awaiting:
            start, got = getattr(awaiting if awaits else endpoint, kind), []
            items = start(peer, "tokens") if kind == "stream" else start([(peer, "get", b"")] * 2)
            with contextlib.suppress(InterruptedError):
                await read(items, got, interrupt)
            with contextlib.suppress(errors.CutShort):
                await read(items, got)
                assert len(got) == 2

    with lanebreak.Endpoint("127.0.0.1:0", {"tokens": tokens, "get": get}, key=KEY) as server:
        peer = server.address
        for place in itertools.count():
            places_left = place
            asyncio.run(attempt())
            if places_left >= 0:
                break
    assert place > 0


@pytest.mark.parametrize("metadata", [b"tenant=7", b"\xff\x00\n", b""])
def test_a_callers_own_metadata_arrives_and_its_handler_begins_a_trace(endpoint, metadata):
    endpoint.handle("metadata", lambda request: request.metadata)
    assert endpoint.call(endpoint.address, "metadata", metadata=metadata) == metadata
    assert_traced("metadata", "[metadata]")


def test_a_plain_endpoints_handler_gets_the_traceparent(endpoint):
    with lanebreak.Endpoint("127.0.0.1:0", {7: lambda request: request.metadata}, key=KEY) as plain:
        parts = bytes(endpoint.call(plain.address, 7)).split(b"-")
    (span,) = EXPORTER.get_finished_spans()
    assert [int(part, 16) for part in parts[1:3]] == [span.context.trace_id, span.context.span_id]


def test_asyncio_is_traced_alike():
    async def main():
        handlers = {**HANDLERS, "get": get_later, "tokens": tokens_later}
        async with otel.AsyncEndpoint("127.0.0.1:0", handlers, key=KEY) as endpoint:
            assert inspect.iscoroutinefunction(endpoint.call)
            endpoint.handle("tool", lanebreak.long_running(get_later))
            peer, body = endpoint.address, bytearray(b"body")
            with TRACER.start_as_current_span("turn"):
                calling = endpoint.call(peer, "get", body)
                body[:] = b"next"
                assert await calling == b"body"
            assert_traced("turn", "turn get", "turn get [get]", "turn get [get] work")
            assert [bytes(token) async for token in endpoint.stream(peer, "tokens")] == [b"one", b"two"]
            assert_traced("tokens", "tokens [tokens]", "tokens [tokens] work")
            assert await endpoint.long_call(peer, "tool", b"body") == b"body"
            assert_traced("tool", "tool [tool]", "tool [tool] work")
            await endpoint.step([(peer, "fail", b"")])
            assert_traced("step: HandlerFailed", "step [fail]: Status")
            async with contextlib.aclosing(endpoint.stream(peer, "endless")) as items:
                await anext(items)
            await asyncio.to_thread(assert_traced, "endless", "endless [endless]")

    asyncio.run(main())
