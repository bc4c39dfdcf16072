"""The endpoint for threads."""

import inspect
import threading
from collections.abc import Callable, Generator, Iterable, Mapping
from functools import partial
from typing import Self, TypeAlias, Unpack

from . import _native
from ._buffers import Buffer, Buffers, Message
from ._common import BaseEndpoint, Method, Target, report
from ._native import Request
from ._settings import Settings
from ._transfer import Follower, Path, TransferOptions
from .errors import CallError, SetupError

Handler: TypeAlias = Callable[[Request], "Message | None"]


class Endpoint(BaseEndpoint[Handler]):
    """Calls peers and serves their calls, on a UDP port and the next. Any number of threads may share it.

    Handlers run on `handler_threads` threads of their own. A method that waits lets other threads run, and Ctrl-C
    cancels it. However it ends, the buffers that it was given are the caller's again.

    With `fail_fast`, given here or to one call, a call to a suspect peer raises `NotExecuted` at once.
    """

    def __init__(
        self,
        address: str = "0.0.0.0:0",
        handlers: Mapping[Method, Handler] | None = None,
        *,
        handler_threads: int = 16,
        fail_fast: bool = False,
        **settings: Unpack[Settings],
    ) -> None:
        if handler_threads < 1:
            raise SetupError("handler_threads must be at least 1")
        self._handler_threads = handler_threads
        super().__init__(address, handlers or {}, settings, fail_fast)

    def call(
        self,
        peer: Target,
        method: Method,
        request: Message = b"",
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> memoryview:
        """The response, read-only, or a `CallError`, within `timeout` seconds: 2 by default, and at most."""
        return self._native.call(peer, method, request, (timeout, fail_fast)).result()

    def call_into(
        self,
        peer: str,
        method: Method,
        request: Message,
        into: Buffers,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> int:
        """Like `call`, but the response is written straight to the start of `into`. Returns its length."""
        return self._native.call_into(peer, method, request, into, (timeout, fail_fast)).result()

    def step(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> list[memoryview | CallError]:
        """Makes all the calls at once. Each has its response or its error in the list: none stops another."""
        return self._native.step(list(calls), (timeout, fail_fast)).result()

    def arrivals(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> Generator[tuple[int, memoryview | CallError], None, None]:
        """A step whose results come as they arrive, each with its index. Closing the generator cancels the rest."""
        return _each(self._native.arrivals(list(calls), (timeout, fail_fast)))

    def quorum(
        self,
        calls: Iterable[tuple[Target, Method, Message]],
        needed: int,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> dict[int, memoryview]:
        """The first `needed` responses by index, or `NoQuorum` once they cannot come. The rest are cancelled."""
        return self._native.quorum(list(calls), needed, (timeout, fail_fast)).result()

    def step_into(
        self,
        calls: Iterable[tuple[str, Method, Message, Buffers]],
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> list[int | CallError]:
        """A step of `call_into`s. A buffer to fill may overlap only its own call's request."""
        return self._native.step_into(list(calls), (timeout, fail_fast)).result()

    def send(
        self,
        peer: str,
        method: Method,
        message: Message,
        *,
        timeout: float | None = None,
        fail_fast: bool | None = None,
    ) -> None:
        """Delivers a one-way message. Returns when its handler has started."""
        self._native.send(peer, method, message, (timeout, fail_fast)).result()

    def connect(self, peer: str, *, timeout: float | None = None) -> None:
        """Opens the session with `peer` now, so that the first call does not pay a round trip for it."""
        self._native.connect(peer, timeout).result()

    def push(self, peer: str, name: str, source: Buffer, **options: Unpack[TransferOptions]) -> None:
        """Puts a buffer of any size into the store of `peer`, in place of any object of that name."""
        Follower(**options).wait(partial(self._transfers.push, peer, name, source))

    def push_file(self, peer: str, name: str, path: Path, **options: Unpack[TransferOptions]) -> None:
        """Like `push`, from a file. Doing it again after a failure sends only what is missing."""
        Follower(**options).wait(partial(self._transfers.push_file, peer, name, path))

    def pull(self, peer: str, name: str, **options: Unpack[TransferOptions]) -> memoryview:
        """Fetches an object of any size into memory."""
        return Follower(**options).wait(partial(self._transfers.pull, peer, name))

    def pull_into(self, peer: str, name: str, into: Buffer, **options: Unpack[TransferOptions]) -> int:
        """Fetches an object to the start of `into`. Returns its length."""
        return Follower(**options).wait(partial(self._transfers.pull_into, peer, name, into))

    def pull_file(self, peer: str, name: str, path: Path, **options: Unpack[TransferOptions]) -> None:
        """Fetches an object into a file, which appears only once it is whole. Doing it again resumes."""
        Follower(**options).wait(partial(self._transfers.pull_file, peer, name, path))

    def drain(self) -> None:
        """Answers new requests with `Draining` from now on, and waits for those that have begun."""
        self._native.drain().result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check(self, handler: Handler) -> None:
        super()._check(handler)
        if inspect.iscoroutinefunction(handler):
            raise TypeError(f"{handler!r} is a coroutine function: serve it with an AsyncEndpoint")

    def _serve(self) -> None:
        self._native.serve_on_threads()
        # The threads hold no reference to this object, so that forgetting it closes it.
        work = (self._native.inbox(), self._handlers)
        for _ in range(self._handler_threads):
            threading.Thread(target=_serve_all, args=work, name="lanebreak-handler", daemon=True).start()


def _each(arrivals: _native.Arrivals) -> Generator[tuple[int, memoryview | CallError], None, None]:
    try:
        while arrival := arrivals.next().result():
            yield arrival
    finally:
        arrivals.close()


def _serve_all(inbox: _native.Inbox, handlers: dict[int, Handler]) -> None:
    while started := inbox.take():
        number, request, responder = started
        try:
            responder.respond(handlers[number](request))
        except BaseException as error:
            report(error, responder)
        del started, request  # An idle thread must not keep megabytes alive.
