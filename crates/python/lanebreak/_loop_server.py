"""Takes requests from an inbox to their handlers, on an event loop.

Requests are taken in batches, and each gets a task. Most handlers never wait, and end in their task's first step.
So one callback follows each batch. It sends their answers together, and watches the other tasks for cancellation.
"""

import asyncio
import inspect
from collections.abc import Callable, Mapping
from typing import Any

from . import _native, _streams
from ._common import Method, report, respond
from ._log import INTERRUPTS
from ._reactor import Reactor

Handler = Callable[[_native.Request], Any]


class _Job:
    """A request and its task."""

    __slots__ = ("is_followed", "responder", "taken", "task")
    task: "asyncio.Task[None]"

    def __init__(self, taken: _native.Taken) -> None:
        self.taken = taken
        self.responder: _native.Responder | None = None
        self.is_followed = False

    def give_up(self, _: "asyncio.Task[None]") -> None:
        """A task that was cancelled before it began would hold its request for as long as anybody holds the task."""
        self.taken.give_up()


class LoopServer:
    def __init__(self, inbox: _native.Inbox, handlers: Mapping[int, tuple[Method, Handler]]) -> None:
        self._handlers = handlers
        self._reactor = Reactor.running()
        self._answers = _native.Answers()
        # This is what keeps the server and its inbox alive, until the endpoint or the loop closes.
        self._reactor.loop.add_reader(inbox.fileno(), self._take_requests, inbox)

    def _take_requests(self, inbox: _native.Inbox) -> None:
        loop, jobs = self._reactor.loop, []
        if (requests := inbox.drain()) is None:
            loop.remove_reader(inbox.fileno())
        try:
            for number, taken in requests or ():
                (method, handler), job = self._handlers[number], _Job(taken)
                if taken.is_stream:
                    job.task = _streams.start_task(method, handler, taken)
                else:
                    job.task = loop.create_task(self._run(method, handler, job))
                jobs.append(job)
        finally:
            requests = None  # A signal's traceback must not keep their callers waiting.
            if jobs:
                loop.call_soon(self._follow, jobs)

    def _follow(self, jobs: list[_Job]) -> None:
        self._answers.send()
        for job in jobs:
            job.is_followed = True
            if job.task.done():
                job.give_up(job.task)
            elif job.responder:
                self._watch(job.task, job.responder)
            else:
                job.task.add_done_callback(job.give_up)

    async def _run(self, method: Method, handler: Handler, job: _Job) -> None:
        """A task may begin long after it was made, or never. So it starts its request itself."""
        if not (started := job.taken.start()):
            return
        (request, responder), task, loop = started, asyncio.current_task(), self._reactor.loop
        assert task
        job.responder = responder
        if job.is_followed:
            self._watch(task, responder)
        try:
            response = handler(request)
            if inspect.isawaitable(response):
                if responder.is_one_way:
                    # The loop comes to this once the handler has been suspended.
                    loop.call_soon(responder.send_receipt)
                try:
                    response = await response
                except asyncio.CancelledError:
                    responder.stop()
                    return
                except GeneratorExit:
                    return
            if respond(responder, response, self._answers):
                loop.call_soon(self._answers.send)
        except BaseException as error:
            report(method, error, responder)
            self._answers.send()
            if isinstance(error, INTERRUPTS):
                # As in any task, these stop the loop. They have been logged already.
                task.add_done_callback(asyncio.Task.exception)
                raise

    def _watch(self, task: "asyncio.Task[None]", responder: _native.Responder) -> None:
        """Cancels a handler that waits if its caller gives up. It counts as run, so it has always begun by then."""
        token = self._reactor.token()

        def cancel() -> None:
            task.cancel()
            self._reactor.forget(token)

        task.add_done_callback(lambda _: self._reactor.forget(token))
        self._reactor.submit(token, responder.cancelled(), cancel)
