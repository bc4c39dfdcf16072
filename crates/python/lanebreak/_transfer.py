"""Following a transfer, from a thread or from a task."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, Generic, NamedTuple, TypeAlias, TypedDict, TypeVar

from . import _native
from ._callables import check_has_run
from ._reactor import wait
from .errors import Displaced, Error, Unsynced

T = TypeVar("T")
Path: TypeAlias = str | os.PathLike[str]
# Each with how often it has been cancelled.
_Tasks: TypeAlias = "list[tuple[asyncio.Task[Any], int]]"
# Each with how often it had been cancelled before, and with its own that were cancelled.
_Parents: TypeAlias = "list[tuple[asyncio.Task[Any], int, _Parents]]"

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
    server_identity: str | None
    """The SPIFFE ID or DNS name that the peer's certificate must have."""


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
        with self._start(self._resume_for) as operation, _noting_a_commit(operation):
            while not operation.wait(_REPORT_EVERY_SECONDS):
                self._report(operation)
            self._report(operation)
            return operation.result()

    async def finish(self) -> T:
        cancellations, pause = _cancellations(), _Pause()
        with self._start(self._resume_for) as operation, _noting_a_commit(operation):
            try:
                while not await wait(operation, _REPORT_EVERY_SECONDS, pause):
                    self._report(operation)
                    pause = _Pause(pause)
            except asyncio.CancelledError as cancelled:
                if not operation.cancel() or _cancellations() <= cancellations:
                    raise
                return await _outcome_despite(cancelled, operation, cancellations, pause.cancelled_parents)
            self._report(operation)
            return operation.result()

    def _report(self, operation: "_native.Operation[T]") -> None:
        if self._progress:
            check_has_run(self._progress, self._progress(Progress(*operation.progress())))


@contextlib.contextmanager
def _noting_a_commit(operation: "_native.Operation[T]") -> Iterator[None]:
    """Ctrl-C, or an error of `progress`, cannot be held back. If it came too late, it says so."""
    try:
        yield
    except BaseException as error:
        if sys.version_info >= (3, 11) and not isinstance(error, Error) and operation.cancel():
            error.add_note("The transfer had reached its commit, and may have replaced its destination.")
        raise


def _cancellations() -> int:
    """How often the running task has been cancelled, where Python can tell."""
    if sys.version_info >= (3, 11) and (task := asyncio.current_task()):
        return task.cancelling()
    return 0


async def _outcome_despite(
    cancelled: asyncio.CancelledError,
    operation: "_native.Operation[T]",
    cancellations: int,
    parents: _Parents,
) -> T:
    """If the destination has been replaced, says so, and leaves the cancellation for the task's next `await`."""
    task = asyncio.current_task()
    assert task
    cancel_again = partial(_cancel_again, task, cancelled, cancellations, parents)
    await wait(operation)
    try:
        result = operation.result()
    except (Unsynced, Displaced):
        asyncio.get_running_loop().call_soon(cancel_again)
        raise
    except (Error, OSError):
        raise cancelled from None
    asyncio.get_running_loop().call_soon(cancel_again)
    return result


class _Pause(asyncio.Future[bool]):
    """A task that awaits another leaves its own cancellation to that one. This notes which did, as it comes through.

    A moment later they could not be told from one that has heard of its own, and stops the other as it cleans up.
    """

    def __init__(self, last: "_Pause | None" = None) -> None:
        super().__init__()
        self._task = asyncio.current_task()
        self._earlier: dict[asyncio.Task[Any], int] = dict(_ancestors(self._task))
        self._cancellations: int = _cancellations()
        if last and self._cancellations > last._cancellations:
            # One came through while the task ran, as from a signal's handler, and will be delivered here.
            self._earlier = last._earlier
        self.cancelled_parents: _Parents = []

    def cancel(self, msg: Any = None) -> bool:
        self.cancelled_parents = self._through(self._task)
        return super().cancel(msg)

    def _through(self, task: "asyncio.Task[Any] | None") -> _Parents:
        return [
            (parent, earlier, self._through(parent))
            for parent, cancellations in _parents(task)
            if cancellations > (earlier := self._earlier.get(parent, max(cancellations - 1, 0)))
        ]


def _ancestors(task: "asyncio.Task[Any] | None") -> _Tasks:
    found = _parents(task)
    for parent, _ in found:
        found.extend(_parents(parent))
    return found


def _parents(task: "asyncio.Task[Any] | None") -> _Tasks:
    """The tasks that await this one. Only private attributes say which, and without those there are none."""
    found: _Tasks = []
    if sys.version_info >= (3, 11):
        for callback, *_ in getattr(task, "_callbacks", None) or ():
            parent: Any = getattr(callback, "__self__", None)
            if getattr(parent, "_fut_waiter", None) is task:
                found.append((parent, parent.cancelling()))
    return found


def _cancel_again(
    task: "asyncio.Task[Any]",
    cancelled: asyncio.CancelledError,
    cancellations: int,
    parents: _Parents,
) -> None:
    # A timeout around the transfer has taken its cancellation back by now.
    if sys.version_info >= (3, 11) and task.cancelling() > cancellations:
        if not task.done():
            task.uncancel()
            task.cancel(*cancelled.args)
            return
        # These run once the parents have had the result.
        for parent, earlier, its_parents in parents:
            task.get_loop().call_soon(_cancel_again, parent, cancelled, earlier, its_parents)
