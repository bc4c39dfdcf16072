"""How an event loop hears of packets: readers, one bell for each loop, and a callback for each token."""

import asyncio
import itertools
import weakref
from collections.abc import Callable
from typing import ClassVar, TypeVar

from . import _native

T = TypeVar("T")

# The token that stands for all the others.
_EVERY_TOKEN = 0


class Reactor:
    _of_loop: ClassVar[weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, weakref.ref["Reactor"]]]
    _of_loop = weakref.WeakKeyDictionary()

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.bell = _native.Bell()
        self._tokens = itertools.count(_EVERY_TOKEN + 1)
        self._callbacks: dict[int, Callable[[], object]] = {}
        # This is what keeps the reactor alive, until the loop closes.
        loop.add_reader(self.bell.fileno(), self._answer, self.bell.collect)

    @classmethod
    def running(cls) -> "Reactor":
        loop = asyncio.get_running_loop()
        known = cls._of_loop.get(loop)
        reactor = known() if known else None
        if reactor is None:
            reactor = cls(loop)
            cls._of_loop[loop] = weakref.ref(reactor)
        return reactor

    def token(self) -> int:
        return next(self._tokens)

    def listen(self, token: int, callback: Callable[[], object]) -> None:
        """Until `token` is forgotten, ringing the bell with it runs `callback`. So may a false alarm."""
        self._callbacks[token] = callback

    def forget(self, token: int) -> None:
        self._callbacks.pop(token, None)

    def read_with(self, reader: _native.Reader) -> None:
        """Has the loop read packets itself, until either it or the endpoint closes."""

        def read() -> list[int]:
            tokens, is_open = reader.read(self.bell)
            if not is_open:
                self.loop.remove_reader(reader.fileno())
            return tokens

        self.loop.add_reader(reader.fileno(), self._answer, read)

    def _answer(self, collect: Callable[[], list[int]]) -> None:
        try:
            tokens = collect()
            for token in list(self._callbacks) if _EVERY_TOKEN in tokens else tokens:
                if callback := self._callbacks.get(token):
                    callback()
        except BaseException:
            # A signal's handler can raise anywhere, and each token that it loses may be some call's only wake-up.
            self.bell.ring(_EVERY_TOKEN)
            raise


async def wait(
    operation: "_native.Operation[T]",
    seconds: float | None = None,
    future: "asyncio.Future[bool] | None" = None,
) -> bool:
    """Until an operation has ended, or for `seconds`. Says whether it has ended, through `future` if given."""
    reactor = Reactor.running()
    ended: asyncio.Future[bool] = future or reactor.loop.create_future()

    def check(is_late: bool = False) -> None:
        if not ended.done() and ((has_ended := operation.poll(reactor.bell, token)) or is_late):
            ended.set_result(has_ended)

    token = reactor.token()
    timer = None if seconds is None else reactor.loop.call_later(seconds, check, True)
    try:
        reactor.listen(token, check)
        check()
        return await ended
    finally:
        reactor.forget(token)
        if timer:
            timer.cancel()


async def finish(operation: "_native.Operation[T]") -> T:
    """Gives an operation's result. If the task is cancelled, so is the operation."""
    with operation:
        await wait(operation)
        return operation.result()
