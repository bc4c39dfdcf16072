"""A coroutine that ends before its first step runs none of its body. This returns its `Lent` messages all the same."""

import functools
from collections.abc import Coroutine, Generator
from types import MethodType
from typing import Any, TypeVar

from ._native import Lent, lent_in, return_unsent

T = TypeVar("T")


class ReturningLent(functools.partial[Coroutine[Any, Any, T]]):
    """Wraps a method. It is a `partial`, so that `inspect` still takes it for a coroutine function."""

    def __get__(self, instance: object, owner: object = None) -> Any:
        return self if instance is None else MethodType(self, instance)

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Coroutine[Any, Any, T]:
        lent = lent_in((*arguments, *keywords.values()))
        if not lent:
            return self.func(*arguments, **keywords)
        return _Lending(self.func(*arguments, **keywords), lent)


class _Lending(Coroutine[Any, Any, T], Generator[Any, Any, T]):
    def __init__(self, inner: Coroutine[Any, Any, T], lent: list[Lent]) -> None:
        self._inner, self._unsent = inner, lent

    def send(self, value: Any, /) -> Any:
        self._unsent = []
        return self._inner.send(value)

    def throw(self, *error: Any) -> Any:
        self._give_back()
        return self._inner.throw(*error)

    def close(self) -> None:
        self._give_back()
        self._inner.close()

    def __await__(self) -> Generator[Any, Any, T]:
        return self

    def _give_back(self) -> None:
        unsent, self._unsent = self._unsent, []
        if unsent:
            return_unsent(unsent, was_tried=False)

    __del__ = _give_back
