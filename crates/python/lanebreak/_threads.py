"""Starts the package's threads. Where gevent or eventlet has patched `threading`, they are greenlets.

The application's code then runs beside its own greenlets, whose sockets and queues cannot be used from another thread.
Native code waits through the `Hub`, so that the others run meanwhile: see `src/operation/hub.rs`.
"""

import collections
import sys
import threading
from collections.abc import Callable
from functools import partial
from importlib import import_module
from time import monotonic
from typing import Any

from . import _native
from ._reactor import TURN_SECONDS, Completions
from .errors import ForkError


def start(name: str, work: Callable[..., object], *arguments: object) -> None:
    """Runs `work` in the background, where it does not hold up the interpreter's exit."""
    if hub := this_hub():
        hub.start(work, *arguments)
    else:
        threading.Thread(target=work, args=arguments, name=name, daemon=True).start()


def this_hub() -> "Hub | None":
    """That of this real thread, if threads are greenlets. It is made when it is first asked for."""
    if hub := _native.Operation.hub():
        return hub
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_module_patched("threading"):
        gevent, lock, socket = map(import_module, ["gevent", "gevent.lock", "gevent.socket"])
        return Hub(gevent.spawn_raw, lock.Semaphore, socket.wait_read)
    if (patcher := sys.modules.get("eventlet.patcher")) and patcher.is_monkey_patched("thread"):
        eventlet, hubs = map(import_module, ["eventlet", "eventlet.hubs"])
        return Hub(eventlet.spawn_n, eventlet.Semaphore, partial(hubs.trampoline, read=True))
    return None


class Hub(Completions):
    """Lets the greenlets of one real thread wait for native work. One drains the queue, and wakes the others."""

    def __init__(
        self, spawn: Callable[..., object], semaphore: Callable[..., Any], wait_read: Callable[[int], object]
    ) -> None:
        super().__init__()
        self._spawn, self._semaphore, self._wait_read = spawn, semaphore, wait_read
        self._turns: dict[int, Any] = collections.defaultdict(semaphore)
        self._turn_ends_at = 0.0
        self._killed: type[BaseException] = import_module("greenlet").GreenletExit
        _native.Operation.adopt_hub(self)
        self.start(self._drain_for_ever)

    def start(self, work: Callable[..., object], *arguments: object) -> None:
        self._spawn(self._keep_running, work, arguments)

    def wait(self, operation: "_native.Operation[None]", seconds: float | None) -> None:
        token, ended = self.token(), self._semaphore(0)
        try:
            if not self.submit(token, operation, ended.release) or monotonic() > self._turn_ends_at:
                ended.acquire(timeout=seconds)
                self._turn_ends_at = monotonic() + TURN_SECONDS
        finally:
            self.forget(token)

    def wait_readable(self, descriptor: int) -> None:
        # Greenlets take turns, since eventlet refuses a second reader and gevent would wake them all.
        with self._turns[descriptor]:
            self._wait_read(descriptor)

    def _drain_for_ever(self) -> None:
        while True:
            self._wait_read(self.queue.fileno())
            self._drain()

    def _keep_running(self, work: Callable[..., object], arguments: tuple[object, ...]) -> None:
        try:
            work(*arguments)
        except (ForkError, self._killed):
            pass  # Unlike a thread, a greenlet is copied into a child, where it has nothing to do.
        except BaseException:
            # A signal's handler may raise anything in any greenlet. This one dies of it, as any other would.
            self.start(work, *arguments)
            raise
