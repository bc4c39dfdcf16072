"""Serving a stream: running a generator into its outlet, on a thread or in a task of its own.

A generator is resumed only when its client has room for an item, and is closed when its stream ends, however it ends.
"""

import asyncio
import contextlib
import inspect
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Generator, Iterator
from functools import wraps
from typing import Any, ParamSpec, TypeAlias, TypeVar, overload

from . import _threads
from ._buffers import Message
from ._callables import DECLARED_STREAM, Kind, kind_of
from ._common import Method, check_needs_no_loop, report
from ._log import may_be_a_signals
from ._native import Outlet, Request, Taken
from ._reactor import finish, wait

P = ParamSpec("P")
T = TypeVar("T")
Items: TypeAlias = "Generator[Message | None, None, None]"
AsyncItems: TypeAlias = "AsyncGenerator[Message | None, None]"

# After this many items, other tasks or greenlets get a turn.
_ITEMS_PER_TURN = 64
# The loop keeps only weak references to its tasks.
_tasks: "set[asyncio.Task[None]]" = set()


@overload
def long_running(
    handler: "Callable[[Request], Awaitable[Message | None]]",
) -> Callable[[Request], AsyncItems]: ...
@overload
def long_running(handler: "Callable[[Request], Message | None]") -> Callable[[Request], Items]: ...
def long_running(handler: Callable[[Request], Any]) -> Callable[[Request], Any]:
    """Lets a function or a coroutine function take any time. It is then called with `long_call`."""

    async def awaiting(request: Request) -> AsyncItems:
        yield await handler(request)

    def blocking(request: Request) -> Items:
        yield handler(request)

    if (kind := kind_of(handler)).yields:
        raise TypeError(f"{handler!r} is {kind.value}, which may take any time without `long_running`")
    # A decorator may hide a coroutine function. Then `blocking` yields a coroutine, which `_on_loop` awaits.
    return wraps(handler)(awaiting) if kind is Kind.COROUTINE else wraps(handler)(blocking)


def streaming(handler: Callable[P, T]) -> Callable[P, T]:
    """Declares that a handler serves a stream, although it only returns an iterator, as a lambda does."""

    @wraps(handler)
    def declared(*arguments: P.args, **keywords: P.kwargs) -> T:
        return handler(*arguments, **keywords)

    setattr(declared, DECLARED_STREAM, True)
    return declared


def start_thread(method: Method, handler: Callable[[Request], Any], taken: Taken) -> None:
    try:
        _threads.start("lanebreak-stream", _pour, method, handler, taken)
    except RuntimeError:  # The process may have no more threads, or is exiting.
        taken.refuse()


def _pour(method: Method, handler: Callable[[Request], Any], taken: Taken) -> None:
    if not (started := taken.start()):
        return
    request, outlet = started
    try:
        with _closing(handler(request)) as items:
            for count, item in enumerate(items, 1):
                goes_on = _write_on_thread(outlet, item) and count % _ITEMS_PER_TURN != 0
                if not (goes_on or outlet.ready().result()):
                    return
        outlet.finish()
    except BaseException as error:
        report(method, error, outlet)
        if may_be_a_signals(error):
            raise


def _write_on_thread(outlet: Outlet, item: Any) -> bool:
    try:
        return outlet.write(item)
    except TypeError:
        check_needs_no_loop(item)
        raise


@contextlib.contextmanager
def _closing(items: Any) -> Iterator[Iterator[Any]]:
    """Checks that a handler has returned an iterator, and closes one that can be closed."""
    if not isinstance(items, Iterator):
        check_needs_no_loop(items)
        raise TypeError(f"a stream's handler returns an iterator, not {type(items).__name__}")
    try:
        yield items
    finally:
        if close := getattr(items, "close", None):
            close()


def start_task(method: Method, handler: Callable[[Request], Any], taken: Taken) -> "asyncio.Task[None]":
    task = asyncio.create_task(_pour_in_task(method, handler, taken))
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task


async def _pour_in_task(method: Method, handler: Callable[[Request], Any], taken: Taken) -> None:
    if not (started := taken.start()):
        return
    request, outlet = started
    this_task, count = asyncio.current_task(), 0
    assert this_task
    stopped: asyncio.Future[bool] = asyncio.Future()

    async def cancel_when_stopped() -> None:
        with outlet.stopped() as stopping:
            await wait(stopping, future=stopped)
        this_task.cancel()

    watching, sentinel = asyncio.create_task(cancel_when_stopped()), _failing_once_closed(outlet)
    try:
        await anext(sentinel)
        if inspect.isawaitable(items := handler(request)):
            items = await items
        each: Any = items if isinstance(items, AsyncIterator) else _on_loop(items)
        async with contextlib.aclosing(each) if hasattr(each, "aclose") else contextlib.nullcontext():
            async for item in each:
                if not (outlet.write(item) or await finish(outlet.ready())):
                    # Nothing must interrupt the generator's own cleaning up.
                    watching.cancel()
                    return
                if (count := count + 1) % _ITEMS_PER_TURN == 0:
                    await asyncio.sleep(0)
        # A generator may take the cancellation of every task for its end.
        if not (stopped.cancelled() or watching.cancelled()):
            outlet.finish()
    except Exception as error:
        report(method, error, outlet)
    finally:
        watching.cancel()
        await sentinel.aclose()


async def _failing_once_closed(outlet: Outlet) -> AsyncGenerator[None, None]:
    """A loop that shuts down closes every generator, and a closed one looks complete. So it closes this too."""
    try:
        yield
    finally:
        outlet.fail(0, "the handler's task was cancelled, or its loop has shut down")


async def _on_loop(result: object) -> AsyncItems:
    with _closing(result) as items:
        for item in items:
            yield await item if inspect.isawaitable(item) else item
