"""What kind of function the application has given.

A partial, a method and an object's `__call__` return whatever the function behind them does. A decorator need not: it
may pass on a generator, or join its items. So `__wrapped__` says only what is possible, and the result decides.
"""

import enum
import functools
import inspect
import itertools
from typing import Any

# The attribute by which `streaming` marks a handler. `functools.wraps` passes it on to decorators.
DECLARED_STREAM = "_lanebreak_is_stream"
# A proxy may make up a new `__wrapped__` each time that it is asked.
_MAX_LAYERS = 100


class Kind(enum.Enum):
    PLAIN = "a plain function"
    COROUTINE = "a coroutine function"
    GENERATOR = "a generator function"
    ASYNC_GENERATOR = "an asynchronous generator function"

    @property
    def yields(self) -> bool:
        return self in (Kind.GENERATOR, Kind.ASYNC_GENERATOR)

    @property
    def needs_loop(self) -> bool:
        return self in (Kind.COROUTINE, Kind.ASYNC_GENERATOR)


def kind_of(function: object) -> Kind:
    """What a call of `function` is certain to return. One that is `PLAIN` may return anything."""
    for layer in _layers(function, through_decorators=False):
        if inspect.isasyncgenfunction(layer):
            return Kind.ASYNC_GENERATOR
        if inspect.isgeneratorfunction(layer):
            return Kind.GENERATOR
        if inspect.iscoroutinefunction(layer):
            return Kind.COROUTINE
    return Kind.PLAIN


def is_stream(handler: object) -> bool | None:
    """`None` for a decorated generator function, which may serve a stream or a plain call."""
    layers = _layers(handler, through_decorators=False)
    if kind_of(handler).yields or any(getattr(layer, DECLARED_STREAM, None) is True for layer in layers):
        return True
    return (
        None if any(kind_of(layer).yields for layer in _layers(handler, through_decorators=True)) else False
    )


def _layers(function: Any, *, through_decorators: bool) -> list[object]:
    """`function`, and the callables that it passes its call to."""
    layers = [function]
    for layer in itertools.islice(layers, _MAX_LAYERS):
        inner = [getattr(layer, "__wrapped__", None)] if through_decorators else []
        if isinstance(layer, functools.partial):
            inner.append(layer.func)
        elif inspect.ismethod(layer):
            inner.append(layer.__func__)
        elif callable(layer):
            inner.append(type(layer).__call__)
        layers += [each for each in inner if each is not None and all(each is not seen for seen in layers)]
    return layers


def check_has_run(callback: object, result: object) -> None:
    """Raises if a callback has only made a coroutine or a generator."""
    if inspect.iscoroutine(result):
        result.close()
    elif not (inspect.isgenerator(result) or inspect.isasyncgen(result)):
        return
    raise TypeError(f"{callback!r} returned {result!r}, which nothing will run: give a plain function")


def check_is_plain(name: str, callback: object) -> None:
    if not callable(callback) or kind_of(callback) is not Kind.PLAIN:
        raise TypeError(f"{name} is a plain function, not {callback!r}")
