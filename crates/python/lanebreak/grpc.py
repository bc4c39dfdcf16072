"""Interceptors that keep a grpcio server from taking a cut upload for a whole one.

grpcio shows a read that has failed as the end of the requests, and only then learns that the call was cancelled. So
these interceptors read once more after the end, by when the cancellation has arrived. grpcio does not document that
order, and `tests/test_grpc.py` pins it. They need nothing of the client, and also answer the probe of `proxy out`.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import gc
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import grpc
from grpc.aio import EOF

__all__ = ["AsyncInterceptor", "Interceptor"]

# In 1.49 the second read can end first, after a message that is too long. 1.62 is the oldest in which it did not.
if [int(number) for number in grpc.__version__.split(".")[:2]] < [1, 62]:
    raise ImportError(
        f"lanebreak.grpc needs grpcio 1.62 or later, and this is {grpc.__version__}; upgrade it"
    )

_T = TypeVar("_T")
_Behavior = Callable[..., Any]

# The other half of the probe is in `crates/grpc/src/proxy/upstream/interceptor.rs`.
_PROBE_METHOD = "/lanebreak.Proxy/CheckInterceptor"
_PROBE_ANSWER = b"uploads are checked"

_CUT = "the upload was cut short"
_NOT_FIRST = (
    "lanebreak.grpc's interceptor cannot see this call as grpcio made it; put it first in `interceptors`"
)


class Interceptor(grpc.ServerInterceptor):
    """For `grpc.server`, first in its `interceptors`. Reading an upload that was cut raises `grpc.RpcError`."""

    def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], grpc.RpcMethodHandler[Any, Any] | None],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> grpc.RpcMethodHandler[Any, Any] | None:
        if handler_call_details.method == _PROBE_METHOD:
            return grpc.unary_unary_rpc_method_handler(_ThreadedProbe())
        return _guarded(continuation(handler_call_details), _guard_threaded)


class AsyncInterceptor(grpc.aio.ServerInterceptor):
    """For `grpc.aio.server`, first in its `interceptors`.

    Reading an upload that was cut raises `asyncio.CancelledError` in any task, and `grpc.RpcError` in a sync handler.
    """

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[grpc.RpcMethodHandler[Any, Any] | None]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> grpc.RpcMethodHandler[Any, Any] | None:
        if handler_call_details.method == _PROBE_METHOD:
            return grpc.unary_unary_rpc_method_handler(_answer_probe)
        return _guarded(await continuation(handler_call_details), _guard_asyncio)


class _ThreadedProbe:
    """It has its own thread, so that a call does not wait twice for a server whose threads are all busy."""

    def __init__(self) -> None:
        self.experimental_thread_pool = ThreadPoolExecutor(1)

    def __call__(self, request: bytes, context: object) -> bytes:
        self.experimental_thread_pool.shutdown(wait=False)
        return _PROBE_ANSWER


async def _answer_probe(request: bytes, context: object) -> bytes:
    return _PROBE_ANSWER


def _guarded(
    handler: grpc.RpcMethodHandler[Any, Any] | None, guard: Callable[[Any], _Behavior]
) -> grpc.RpcMethodHandler[Any, Any] | None:
    if handler is None or not handler.request_streaming:
        return handler
    codecs = handler.request_deserializer, handler.response_serializer
    if handler.response_streaming:
        return grpc.stream_stream_rpc_method_handler(guard(handler.stream_stream), *codecs)
    return grpc.stream_unary_rpc_method_handler(guard(handler.stream_unary), *codecs)


class _Requests(Iterator[Any]):
    """A sync handler's requests. Unlike a generator, it raises again each time that a cut upload is read."""

    def __init__(self, requests: Iterator[Any], is_whole: Callable[[], bool]) -> None:
        self._requests, self._is_whole = requests, functools.cache(is_whole)

    def __next__(self) -> Any:
        request = next(self._requests, EOF)
        if request is not EOF:
            return request
        raise StopIteration if self._is_whole() else grpc.RpcError(_CUT)

    # grpcio's own iterator has this name too.
    next = __next__


def _guard_threaded(behavior: _Behavior) -> _Behavior:
    # grpcio looks for attributes such as `experimental_thread_pool`, which `wraps` copies.
    @functools.wraps(behavior)
    def guarded(requests: Iterator[Any], context: grpc.ServicerContext, *more: object) -> Any:
        # Another interceptor's generator would not pass the second read on to grpcio.
        if not type(requests).__module__.startswith("grpc."):
            context.abort(grpc.StatusCode.INTERNAL, _NOT_FIRST)

        def is_whole() -> bool:
            # A request that cannot be deserialized ends the requests too, and leaves the call inactive.
            return next(requests, EOF) is EOF and context.is_active()

        return behavior(_Requests(requests, is_whole), context, *more)

    return guarded


def _guard_asyncio(behavior: _Behavior) -> _Behavior:
    """The result is the same kind of function as `behavior`, since grpcio calls each kind in its own way."""
    call = _Call()

    async def coroutine(requests: AsyncIterator[Any], context: Any) -> Any:
        call.check_task()
        handler = call.start(behavior(_AsyncRequests(call, requests, context), _Context(call, context)))
        async with call.watching(handler):
            await asyncio.wait([handler])
        return handler.result()

    async def generator(requests: AsyncIterator[Any], context: Any) -> AsyncIterator[Any]:
        call.check_task()
        responses: asyncio.Queue[Any] = asyncio.Queue()

        async def produce() -> None:
            source = behavior(_AsyncRequests(call, requests, context), _Context(call, context))
            async with contextlib.aclosing(source):
                async for response in source:
                    responses.put_nowait(response)
                    await responses.join()

        handler = call.start(produce())
        handler.add_done_callback(lambda _: responses.put_nowait(EOF))
        async with call.watching(handler):
            while (response := await responses.get()) is not EOF:
                yield response
                responses.task_done()
        handler.result()

    def function(requests: Iterator[Any], context: Any) -> Any:
        # A sync handler's context has no `read`. It hides the asyncio context that has, and only `gc` can reach that.
        readers = [each for each in gc.get_referents(context) if hasattr(each, "read")]
        if not readers:
            raise RuntimeError(_NOT_FIRST)

        def is_whole() -> bool:
            return asyncio.run_coroutine_threadsafe(call.is_whole(readers[0]), call.loop).result()

        return behavior(_Requests(requests, is_whole), context)

    if inspect.iscoroutinefunction(behavior):
        return coroutine
    return generator if inspect.isasyncgenfunction(behavior) else function


class _Call:
    """One upload to an asyncio server.

    grpcio's only sign of a cancellation is that it cancels the call's task. A handler could catch that, or cancel its
    own task with `asyncio.timeout`. So the handler runs in another task, and the call's task only watches.
    """

    def __init__(self) -> None:
        task = asyncio.current_task()
        assert task, "grpcio runs interceptors in the call's task"
        self.loop, self._task = task.get_loop(), task
        self._is_cancelled = False
        self._turn = asyncio.Lock()
        self._reading: asyncio.Task[Any] | None = None
        task.add_done_callback(lambda _: self._reading and self._reading.cancel())

    def check_task(self) -> None:
        """An earlier interceptor's task, such as that of `asyncio.wait_for`, would learn of a cancellation too late."""
        if asyncio.current_task() is not self._task:
            raise RuntimeError(_NOT_FIRST)

    def start(self, handler: Coroutine[Any, Any, _T]) -> asyncio.Task[_T]:
        task = self.loop.create_task(handler)
        # grpcio drops a generator without closing it if the cancellation comes while a response is being written.
        self._task.add_done_callback(lambda _: task.cancel())
        return task

    @contextlib.asynccontextmanager
    async def watching(self, handler: asyncio.Task[Any]) -> AsyncIterator[None]:
        """Passes a cancellation on to `handler`, and lets it clean up."""
        try:
            yield
        except asyncio.CancelledError:
            self._is_cancelled = True
            handler.cancel()
            await handler
            raise

    async def is_whole(self, context: Any) -> bool:
        """Whether the end of the requests, which has just been read, was the client's."""
        try:
            has_ended = await context.read() is EOF
        except grpc.aio.BaseError:
            # The server has stopped, or the handler has ended the call.
            return False
        # The call's task has its turn first, if the cancellation came together with that read.
        await asyncio.sleep(0)
        return has_ended and not (self._is_cancelled or self._task.done())

    async def read(self, source: Callable[[], Awaitable[Any]], context: Any) -> Any:
        """The next request from `source`, or `EOF`.

        A read goes on when its reader gives up, as at a timeout, and the next reader gets its result. grpcio would lose
        that request, and show the end to any read that began meanwhile.
        """

        async def checked() -> Any:
            request = await source()
            if request is EOF and not await self.is_whole(context):
                raise asyncio.CancelledError(_CUT)
            return request

        async with self._turn:
            self._reading = self._reading or self.loop.create_task(checked())
            # A read that has failed stays, so that later ones fail too.
            request = await asyncio.shield(self._reading)
            self._reading = None
            return request


class _AsyncRequests(AsyncIterator[Any]):
    def __init__(self, call: _Call, requests: AsyncIterator[Any], context: Any) -> None:
        self._call, self._requests, self._context = call, requests, context

    async def __anext__(self) -> Any:
        request = await self._call.read(lambda: anext(aiter(self._requests), EOF), self._context)
        if request is EOF:
            raise StopAsyncIteration
        return request


class _Context:
    """grpcio's context, with a `read` that checks the end."""

    def __init__(self, call: _Call, context: Any) -> None:
        self._call, self._context = call, context

    async def read(self) -> Any:
        return await self._call.read(self._context.read, self._context)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)
