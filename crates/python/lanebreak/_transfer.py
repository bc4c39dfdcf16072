"""Following a transfer, from a thread or from a task."""

import asyncio
import os
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeAlias, TypedDict, TypeVar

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


class Transfer(Generic[T]):
    """One that has begun. Either `result` or `finish` must follow."""

    def __init__(
        self,
        start: "Callable[[float], Started[T]]",
        progress: Callable[[Progress], object] | None = None,
        resume_for: float = 0,
    ) -> None:
        (self._operation, self._gauge), self._progress = start(resume_for), progress

    def result(self) -> T:
        try:
            while not self._operation.wait(_REPORT_EVERY_SECONDS):
                self._report()
            self._report()
            return self._operation.result()
        finally:
            self._operation.abandon()

    async def finish(self) -> T:
        ended = asyncio.ensure_future(finish(self._operation))
        try:
            while not ended.done():
                await asyncio.wait([ended], timeout=_REPORT_EVERY_SECONDS)
                self._report()
            return ended.result()
        finally:
            ended.cancel()
            self._operation.abandon()

    def _report(self) -> None:
        if self._progress:
            self._progress(Progress(*self._gauge.read()))
