"""How an event loop hears of packets: readers, one bell for each loop, and a callback for each token."""

import asyncio
import itertools
import weakref
from collections.abc import Callable
from typing import ClassVar, TypeVar

from . import _native

T = TypeVar("T")


class Reactor:
    _of_loop: ClassVar[weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref["Reactor"]]]
    _of_loop = weakref.WeakKeyDictionary()

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.bell = _native.Bell()
        self._tokens = itertools.count()
        self._callbacks: dict[int, Callable[[], object]] = {}
        # This is what keeps the reactor alive, until the loop closes.
        loop.add_reader(self.bell.fileno(), self._answer_bell)

    @classmethod
    def running(cls) -> "Reactor":
        loop = asyncio.get_running_loop()
        known = cls._of_loop.get(loop)
        reactor = known() if known else None
        if reactor is None:
            reactor = cls(loop)
            cls._of_loop[loop] = weakref.ref(reactor)
        return reactor

    def listen(self, callback: Callable[[], object]) -> int:
        """A new token. Until it is forgotten, ringing the bell with it runs `callback`."""
        token = next(self._tokens)
        self._callbacks[token] = callback
        return token

    def forget(self, token: int) -> None:
        self._callbacks.pop(token, None)

    def read_with(self, reader: _native.Reader) -> None:
        """Has the loop read packets itself, until either it or the endpoint closes."""

        def read() -> None:
            tokens, is_open = reader.read(self.bell)
            if not is_open:
                self.loop.remove_reader(reader.fileno())
            self._answer(tokens)

        self.loop.add_reader(reader.fileno(), read)

    def _answer_bell(self) -> None:
        self._answer(self.bell.collect())

    def _answer(self, tokens: list[int]) -> None:
        for token in tokens:
            if callback := self._callbacks.get(token):
                callback()


async def finish(operation: "_native.Operation[T]") -> T:
    """Waits for an operation. If the task is cancelled, so is the operation, and its buffers are free at once."""
    reactor = Reactor.running()
    ended = reactor.loop.create_future()

    def check() -> None:
        if not ended.done() and operation.poll(reactor.bell, token):
            ended.set_result(None)

    token = reactor.listen(check)
    try:
        check()
        await ended
    except BaseException:
        operation.abandon()
        raise
    finally:
        reactor.forget(token)
    return operation.result()
