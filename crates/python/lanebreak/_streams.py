"""Serving a stream: running a generator into its outlet, on a thread or in a task of its own.

A generator is resumed only when its client has room for an item, and is closed when its stream ends, however it ends.
"""

import asyncio
import contextlib
import inspect
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator
from functools import wraps
from typing import Any, TypeAlias, overload

from ._buffers import Message
from ._common import Method, report
from ._native import Outlet, Request, Taken
from ._reactor import finish, wait

Items: TypeAlias = "Generator[Message | None, None, None]"
AsyncItems: TypeAlias = "AsyncGenerator[Message | None, None]"

# After this many items, the loop's other work gets a turn.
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

    return wraps(handler)(awaiting) if inspect.iscoroutinefunction(handler) else wraps(handler)(blocking)


def start_thread(method: Method, handler: Callable[[Request], Any], taken: Taken) -> None:
    thread = threading.Thread(
        target=_pour, args=(method, handler, taken), name="lanebreak-stream", daemon=True
    )
    try:
        thread.start()
    except RuntimeError:  # The process may have no more threads, or is exiting.
        taken.refuse()


def _pour(method: Method, handler: Callable[[Request], Items], taken: Taken) -> None:
    if not (started := taken.start()):
        return
    request, outlet = started
    try:
        with contextlib.closing(handler(request)) as items:
            for item in items:
                if not (outlet.write(item) or outlet.ready().result()):
                    return
        outlet.finish()
    except BaseException as error:
        report(method, error, outlet)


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
        items: Items | AsyncItems = handler(request)
        async with contextlib.aclosing(
            items if isinstance(items, AsyncGenerator) else _on_loop(items)
        ) as each:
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


async def _on_loop(items: Items) -> AsyncItems:
    with contextlib.closing(items):
        for item in items:
            yield item
