"""Takes charge of a coroutine's messages when the coroutine is made, since its body may run much later, or never.

The caller may reuse its buffers meanwhile, so the coroutine gets snapshots. A `Lent` message is returned either way.
"""

import functools
import inspect
from collections.abc import Callable, Coroutine, Generator, Iterable
from types import MethodType
from typing import Any, TypeVar

from ._native import Reservation, reserve, return_unsent, snapshot, snapshot_call, snapshot_source

T = TypeVar("T")


def snapshot_calls(calls: Iterable[T]) -> list[T]:
    """A step's calls, each with its request as it was when the iterable gave it."""
    taken: list[T] = []
    try:
        taken.extend(map(snapshot_call, calls))
    except BaseException:
        return_unsent(taken, was_tried=False)
        raise
    return taken


# By the name of the parameter that has a method's messages.
_SNAPSHOTS: dict[str, Callable[[Any], Any]] = {
    "request": snapshot,
    "message": snapshot,
    "calls": snapshot_calls,
    "source": snapshot_source,
}


class TakingMessages(functools.partial[Coroutine[Any, Any, T]]):
    """Wraps a method. It is a `partial`, so that `inspect` still takes it for a coroutine function."""

    def __get__(self, instance: object, owner: object = None) -> Any:
        return self if instance is None else MethodType(self, instance)

    @functools.cached_property
    def _parameters(self) -> list[tuple[int, str]]:
        names = inspect.signature(self.func).parameters
        return [(position, name) for position, name in enumerate(names) if name in _SNAPSHOTS]

    def __call__(self, /, *given: Any, **keywords: Any) -> Coroutine[Any, Any, T]:
        arguments = list(given)
        for position, name in self._parameters:
            if position < len(arguments):
                arguments[position] = _SNAPSHOTS[name](arguments[position])
            elif name in keywords:
                keywords[name] = _SNAPSHOTS[name](keywords[name])
        reservation = reserve((*arguments, *keywords.values()))
        if reservation is None:
            return self.func(*arguments, **keywords)
        return _Lending(self.func(*arguments, **keywords), reservation)


class _Lending(Coroutine[Any, Any, T], Generator[Any, Any, T]):
    """Keeps its messages reserved until its first step has handed them to their calls."""

    def __init__(self, inner: Coroutine[Any, Any, T], reservation: Reservation) -> None:
        self._inner, self._reservation = inner, reservation

    def send(self, value: Any, /) -> Any:
        try:
            return self._inner.send(value)
        finally:
            self._reservation.end()

    def throw(self, *error: Any) -> Any:
        self._reservation.end()
        return self._inner.throw(*error)

    def close(self) -> None:
        self._reservation.end()
        self._inner.close()

    def __await__(self) -> Generator[Any, Any, T]:
        return self
