"""The endpoint for asyncio."""

import asyncio
import contextlib
import inspect
import weakref
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Self, TypeAlias, TypeVar, Unpack

from . import _native
from ._buffers import Buffer, Buffers, Message
from ._common import BaseEndpoint, Method, Target, report
from ._native import Request
from ._reactor import Reactor, finish
from ._settings import Settings
from ._transfer import Follower, Path, TransferOptions
from .errors import CallError, SetupError

T = TypeVar("T")
AsyncHandler: TypeAlias = Callable[[Request], "Awaitable[Message | None] | Message | None"]

# After this many requests, the loop's other work gets a turn.
_REQUESTS_PER_TURN = 64


class AsyncEndpoint(BaseEndpoint[AsyncHandler]):
    """`Endpoint` for asyncio: the same methods, as coroutines. Cancelling one cancels its calls.

    Handlers run on the loop that was running when the first was given. A coroutine gets a task, which is cancelled
    if its caller gives up. A plain function runs at once, and must not block.
    """

    def __init__(
        self,
        address: str = "0.0.0.0:0",
        handlers: Mapping[Method, AsyncHandler] | None = None,
        *,
        fail_fast: bool = False,
        **settings: Unpack[Settings],
    ) -> None:
        self._server: _Server | None = None
        self._reply_readers: weakref.WeakSet[Reactor] = weakref.WeakSet()
        super().__init__(address, handlers or {}, settings, fail_fast)

    async def call(
        self,
        peer: Target,
        method: Method,
        request: Message = b"",
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> memoryview:
        return await self._finish(self._native.call(peer, method, request, (timeout, fail_fast)))

    async def call_into(
        self,
        peer: str,
        method: Method,
        request: Message,
        into: Buffers,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> int:
        return await self._finish(self._native.call_into(peer, method, request, into, (timeout, fail_fast)))

    async def step(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> list[memoryview | CallError]:
        return await self._finish(self._native.step(list(calls), (timeout, fail_fast)))

    def arrivals(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> AsyncGenerator[tuple[int, memoryview | CallError], None]:
        return self._each(self._native.arrivals(list(calls), (timeout, fail_fast)))

    async def quorum(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        needed: int,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> dict[int, memoryview]:
        return await self._finish(self._native.quorum(list(calls), needed, (timeout, fail_fast)))

    async def step_into(
        self,
        calls: Iterable[tuple[str, Method, Message, Buffers]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> list[int | CallError]:
        return await self._finish(self._native.step_into(list(calls), (timeout, fail_fast)))

    async def send(
        self,
        peer: str,
        method: Method,
        message: Message,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> None:
        await self._finish(self._native.send(peer, method, message, (timeout, fail_fast)))

    async def connect(self, peer: str, *, timeout: float | None = None) -> None:
        await self._finish(self._native.connect(peer, timeout))

    async def push(self, peer: str, name: str, source: Buffer, **options: Unpack[TransferOptions]) -> None:
        await Follower(**options).finish(partial(self._transfers.push, peer, name, source))

    async def push_file(self, peer: str, name: str, path: Path, **options: Unpack[TransferOptions]) -> None:
        await Follower(**options).finish(partial(self._transfers.push_file, peer, name, path))

    async def pull(self, peer: str, name: str, **options: Unpack[TransferOptions]) -> memoryview:
        return await Follower(**options).finish(partial(self._transfers.pull, peer, name))

    async def pull_into(self, peer: str, name: str, into: Buffer, **options: Unpack[TransferOptions]) -> int:
        return await Follower(**options).finish(partial(self._transfers.pull_into, peer, name, into))

    async def pull_file(self, peer: str, name: str, path: Path, **options: Unpack[TransferOptions]) -> None:
        await Follower(**options).finish(partial(self._transfers.pull_file, peer, name, path))

    async def drain(self) -> None:
        await self._finish(self._native.drain())

    def close(self) -> None:
        super().close()
        if self._server:
            self._server.stop()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def _each(
        self, arrivals: _native.Arrivals
    ) -> AsyncGenerator[tuple[int, memoryview | CallError], None]:
        try:
            while arrival := await self._finish(arrivals.next()):
                yield arrival
        finally:
            arrivals.close()

    def _finish(self, operation: "_native.Operation[T]") -> Awaitable[T]:
        if (reactor := Reactor.running()) not in self._reply_readers:
            # Without descriptors to spare, the endpoint's own thread reads.
            with contextlib.suppress(OSError):
                reactor.read_with(self._native.reply_reader())
            self._reply_readers.add(reactor)
        return finish(operation)

    def _check(self, handler: AsyncHandler) -> None:
        super()._check(handler)
        try:
            asyncio.get_running_loop()
        except RuntimeError:
            raise SetupError("handlers run on the running loop: give them from within a coroutine") from None

    def _serve(self) -> None:
        Reactor.running().read_with(self._native.request_reader())
        self._server = _Server(self._native.inbox(), self._handlers)


class _Server:
    """Takes requests from the inbox to their handlers, on the running loop."""

    def __init__(self, inbox: _native.Inbox, handlers: dict[int, AsyncHandler]) -> None:
        self._inbox, self._handlers = inbox, handlers
        self._reactor = Reactor.running()
        self._token = self._reactor.listen(self._take_requests)
        self._reactor.bell.ring(self._token)

    def stop(self) -> None:
        self._reactor.forget(self._token)

    def _take_requests(self) -> None:
        for _ in range(_REQUESTS_PER_TURN):
            if not (started := self._inbox.poll(self._reactor.bell, self._token)):
                return
            number, request, responder = started
            try:
                response = self._handlers[number](request)
                if inspect.isawaitable(response):
                    self._answer_later(asyncio.ensure_future(response), responder)
                else:
                    responder.respond(response)
            except Exception as error:
                report(error, responder)
        self._reactor.bell.ring(self._token)

    def _answer_later(self, task: "asyncio.Future[Message | None]", responder: _native.Responder) -> None:
        def answer(_: object) -> None:
            self._reactor.forget(token)
            try:
                responder.respond(task.result())
            except asyncio.CancelledError:
                responder.stop()
            except Exception as error:
                report(error, responder)

        # Through the bell even if it is cancelled already: the handler counts as run, so its task must begin.
        token = self._reactor.listen(task.cancel)
        task.add_done_callback(answer)
        if responder.poll_cancelled(self._reactor.bell, token):
            self._reactor.bell.ring(token)
