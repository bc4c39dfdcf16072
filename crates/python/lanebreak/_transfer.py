"""Following a transfer, from a thread or from a task."""

import asyncio
import os
from collections.abc import Callable
from typing import NamedTuple, TypeAlias, TypedDict, TypeVar

from . import _native
from ._reactor import finish

T = TypeVar("T")
Path: TypeAlias = str | os.PathLike[str]
Started: TypeAlias = "tuple[_native.Operation[T], _native.Gauge]"

_REPORT_EVERY_SECONDS = 0.1


class Progress(NamedTuple):
    """How far a transfer has got."""

    done_bytes: int
    """How much the destination is known to hold. After a restart this counts up from zero again."""
    total_bytes: int | None
    """The object's length, once it is known."""
    resumed_bytes: int
    """How much the destination held already, and so was not sent."""


class TransferOptions(TypedDict, total=False):
    """The keyword arguments that every transfer takes."""

    progress: Callable[[Progress], object]
    """Called ten times a second, and at the end. If it raises, the transfer is cancelled."""
    resume_for: float
    """For how many seconds to wait for a peer that has fallen silent, and then go on. By default, none."""


class Follower:
    def __init__(self, progress: Callable[[Progress], object] | None = None, resume_for: float = 0) -> None:
        self._progress, self._resume_for = progress, resume_for

    def wait(self, start: "Callable[[float], Started[T]]") -> T:
        operation, gauge = start(self._resume_for)
        try:
            while not operation.wait(_REPORT_EVERY_SECONDS):
                self._report(gauge)
            self._report(gauge)
            return operation.result()
        finally:
            operation.abandon()

    async def finish(self, start: "Callable[[float], Started[T]]") -> T:
        operation, gauge = start(self._resume_for)
        ended = asyncio.ensure_future(finish(operation))
        try:
            while not ended.done():
                await asyncio.wait([ended], timeout=_REPORT_EVERY_SECONDS)
                self._report(gauge)
            return ended.result()
        finally:
            ended.cancel()
            operation.abandon()

    def _report(self, gauge: _native.Gauge) -> None:
        if self._progress:
            self._progress(Progress(*gauge.read()))
