"""Following a transfer, from a thread or from a task."""

import os
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeAlias, TypedDict, TypeVar

from . import _native
from ._reactor import wait

T = TypeVar("T")
Path: TypeAlias = str | os.PathLike[str]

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
    """One that `result` or `finish` begins, and follows to its end."""

    def __init__(
        self,
        start: "Callable[[float], _native.Operation[T]]",
        progress: Callable[[Progress], object] | None = None,
        resume_for: float = 0,
    ) -> None:
        self._start, self._progress, self._resume_for = start, progress, resume_for

    def result(self) -> T:
        with self._start(self._resume_for) as operation:
            while not operation.wait(_REPORT_EVERY_SECONDS):
                self._report(operation)
            self._report(operation)
            return operation.result()

    async def finish(self) -> T:
        with self._start(self._resume_for) as operation:
            while not await wait(operation, _REPORT_EVERY_SECONDS):
                self._report(operation)
            self._report(operation)
            return operation.result()

    def _report(self, operation: "_native.Operation[T]") -> None:
        if self._progress:
            self._progress(Progress(*operation.progress()))
