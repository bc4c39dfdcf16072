"""Endpoints that trace their calls, steps, streams and handlers with OpenTelemetry. They need `opentelemetry-api`.

A call's metadata becomes its span's W3C `traceparent`, unless the caller gives metadata of its own.
"""

import contextlib
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import wraps
from typing import Any, TypeVar, cast

from opentelemetry import context, trace
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

import lanebreak

from ._asyncio import Each
from ._lending import TakingMessages
from ._native import Source

__all__ = ["AsyncEndpoint", "Endpoint"]

F = TypeVar("F", bound=Callable[..., Any])

_TRACER = trace.get_tracer("lanebreak", lanebreak.__version__)
_W3C = TraceContextTextMapPropagator()


class _Span:
    """A span that ends once: at its work's result or error, or when that work is dropped."""

    def __init__(self, name: object, kind: trace.SpanKind, parent: context.Context | None = None) -> None:
        attributes = {"rpc.system": "lanebreak", "rpc.method": str(name)}
        self.span = _TRACER.start_span(str(name), parent, kind, attributes)
        self._is_handlers = kind is trace.SpanKind.SERVER

    def end(self, result: object = None) -> None:
        if not self.span.is_recording():
            return
        for each in result if isinstance(result, list) else [result]:
            self.note(each)
        self.span.end()

    __del__ = end

    def note(self, result: object) -> None:
        """An iterator's end and a cancellation are no errors. `arrivals` gives a call's beside its index."""
        if isinstance(result, tuple) and result:
            result = result[-1]
        if isinstance(result, Exception) and not isinstance(result, StopIteration | StopAsyncIteration):
            self.span.set_attribute("error.type", type(result).__name__)
            self.span.set_status(trace.StatusCode.ERROR, str(result))

    @contextlib.contextmanager
    def ending_if_raised(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self.end(error)
            raise

    def follow(self, start: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        """Gives what `start` returns. If that has yet to run, the span lasts until it has."""
        with self.ending_if_raised():
            result = start(*arguments, **keywords)
        return self._follow(result)

    def _follow(self, result: Any) -> Any:
        if isinstance(result, Awaitable):
            return self._finish(result)
        if not isinstance(result, Iterator | AsyncIterator):
            self.end(result)
        elif self._is_handlers:
            return (_AsyncItems if isinstance(result, AsyncIterator) else _Items)(self, result)
        else:
            # A caller may read on after an interrupt, so no wrapper may come between it and its items.
            source = result._source if isinstance(result, Each) else cast("Source[Any]", result)
            source.observe(self.note, self.end)
        return result

    async def _finish(self, work: Awaitable[Any]) -> Any:
        with self.ending_if_raised():
            result = await work
        return self._follow(result)


class _Followed:
    """Stands for a handler's iterator. It is no generator, since one that has raised looks complete."""

    def __init__(self, span: _Span, items: Any) -> None:
        self._span, self._items = span, items


class _Items(_Followed, Iterator[Any]):
    def __next__(self) -> Any:
        with self._span.ending_if_raised():
            return next(self._items)

    def close(self) -> None:
        with self._span.ending_if_raised():
            if hasattr(self._items, "close"):
                self._items.close()
        self._span.end()


class _AsyncItems(_Followed, AsyncIterator[Any]):
    async def __anext__(self) -> Any:
        with self._span.ending_if_raised():
            return await anext(self._items)

    async def aclose(self) -> None:
        with self._span.ending_if_raised():
            if hasattr(self._items, "aclose"):
                await self._items.aclose()
        self._span.end()


def _traced(untraced: F) -> F:
    """A call's span is named for its method, and a step's for its kind."""

    @wraps(untraced)
    def method(self: object, /, *arguments: Any, **keywords: Any) -> Any:
        name = arguments[1] if len(arguments) > 1 and "method" in parameters else keywords.get("method")
        span = _Span(untraced.__name__ if name is None else name, trace.SpanKind.CLIENT)
        if keywords.get("metadata") is None:
            headers: dict[str, str] = {}
            _W3C.inject(headers, trace.set_span_in_context(span.span))
            keywords["metadata"] = headers.get("traceparent", "").encode()
        return span.follow(untraced, self, *arguments, **keywords)

    @wraps(untraced)
    async def awaited(self: object, /, *arguments: Any, **keywords: Any) -> Any:
        return await method(self, *arguments, **keywords)

    parameters = inspect.signature(untraced).parameters
    return cast(
        F, wraps(awaited)(TakingMessages(awaited)) if inspect.iscoroutinefunction(untraced) else method
    )


def _traced_handler(method: lanebreak.Method, handler: F) -> F:
    def traced(request: lanebreak.Request) -> Any:
        parent = _W3C.extract({"traceparent": request.metadata.decode("latin-1")}, context.Context())
        span = _Span(method, trace.SpanKind.SERVER, parent)
        # Each request has context variables of its own, so this needs no undoing.
        context.attach(trace.set_span_in_context(span.span))
        return span.follow(handler, request)

    return cast(F, traced)


class Endpoint(lanebreak.Endpoint):
    """`lanebreak.Endpoint`, traced."""

    _around = staticmethod(_traced_handler)
    call = _traced(lanebreak.Endpoint.call)
    call_into = _traced(lanebreak.Endpoint.call_into)
    step = _traced(lanebreak.Endpoint.step)
    step_into = _traced(lanebreak.Endpoint.step_into)
    quorum = _traced(lanebreak.Endpoint.quorum)
    arrivals = _traced(lanebreak.Endpoint.arrivals)
    send = _traced(lanebreak.Endpoint.send)
    stream = _traced(lanebreak.Endpoint.stream)
    long_call = _traced(lanebreak.Endpoint.long_call)


class AsyncEndpoint(lanebreak.AsyncEndpoint):
    """`lanebreak.AsyncEndpoint`, traced."""

    _around = staticmethod(_traced_handler)
    call = _traced(lanebreak.AsyncEndpoint.call)
    call_into = _traced(lanebreak.AsyncEndpoint.call_into)
    step = _traced(lanebreak.AsyncEndpoint.step)
    step_into = _traced(lanebreak.AsyncEndpoint.step_into)
    quorum = _traced(lanebreak.AsyncEndpoint.quorum)
    arrivals = _traced(lanebreak.AsyncEndpoint.arrivals)
    send = _traced(lanebreak.AsyncEndpoint.send)
    stream = _traced(lanebreak.AsyncEndpoint.stream)
    long_call = _traced(lanebreak.AsyncEndpoint.long_call)
