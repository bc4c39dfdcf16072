"""A grpcio server with every kind of handler that reads an upload, in a process of its own.

A handler prints a line for each message that it reads, and then one for how its upload ended: `complete` or `cut`.
"""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from lanebreak.grpc import AsyncInterceptor, Interceptor

MAY_READ = threading.Event()
UNREADABLE = b"unreadable"
# Of the messages that the tests send.
LENGTHS = {1, 3, 300_000, 9_000_000, 16 << 20, 17 << 20}


class UnreadableError(Exception):
    pass


def report(event: str) -> None:
    os.write(1, f"{event}\n".encode())


def report_message(message: bytes) -> None:
    report("message" if len(message) in LENGTHS and not message.strip(b"m") else "a false message")


@contextlib.contextmanager
def reporting_end() -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        is_cut = isinstance(error, asyncio.CancelledError | grpc.RpcError | UnreadableError)
        report("cut" if is_cut else repr(error))
        raise
    report("complete")


def iterate(requests: Iterator[bytes], context: Any) -> bytes:
    return b"".join(generate(requests, context))


def generate(requests: Iterator[bytes], context: Any) -> Iterator[bytes]:
    with reporting_end():
        for request in requests:
            report_message(request)
    yield b"done"


def read_on_after_an_error(requests: Iterator[bytes], context: Any) -> bytes:
    with contextlib.suppress(grpc.RpcError):
        for request in requests:
            report_message(request)
    return iterate(requests, context)


async def async_iterate(requests: AsyncIterator[bytes], context: Any) -> bytes:
    with reporting_end():
        async for request in requests:
            report_message(request)
            while "waits" in dict(context.invocation_metadata()) and not MAY_READ.is_set():
                await asyncio.sleep(0.001)
    return b"done"


async def async_generate(requests: AsyncIterator[bytes], context: Any) -> AsyncIterator[bytes]:
    yield await async_iterate(requests, context)


async def async_read(requests: object, context: Any) -> bytes:
    with reporting_end():
        while (request := await context.read()) is not grpc.aio.EOF:
            report_message(request)
    return b"done"


async def async_write(requests: object, context: Any) -> None:
    await context.write(await async_read(requests, context))


async def async_in_a_task(requests: AsyncIterator[bytes], context: Any) -> bytes:
    """grpcio cancels only the handler, which outlives that to wait for its reader."""
    reader = asyncio.create_task(async_iterate(requests, context))
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.shield(reader)
    return await reader


async def async_generate_beside_a_task(requests: AsyncIterator[bytes], context: Any) -> AsyncIterator[bytes]:
    """Its call is mostly cancelled while grpcio writes a response."""
    reader = asyncio.create_task(async_iterate(requests, context))
    while not reader.done():
        yield b""
    yield await reader


async def async_read_with_timeouts(requests: object, context: Any) -> bytes:
    with reporting_end():
        while True:
            with contextlib.suppress(asyncio.TimeoutError):
                if (request := await asyncio.wait_for(context.read(), 0.002)) is grpc.aio.EOF:
                    return b"done"
                report_message(request)


# Each has whether it streams its responses.
SYNC_HANDLERS: dict[Callable[..., Any], bool] = {
    iterate: False,
    generate: True,
    read_on_after_an_error: False,
}
ASYNC_HANDLERS: dict[Callable[..., Any], bool] = {
    async_iterate: False,
    async_generate: True,
    async_read: False,
    async_write: True,
    async_in_a_task: False,
    async_generate_beside_a_task: True,
    async_read_with_timeouts: False,
}
HANDLERS = {"threads": SYNC_HANDLERS, "asyncio": SYNC_HANDLERS | ASYNC_HANDLERS}


def deserialize(request: bytes) -> bytes:
    if request == UNREADABLE:
        raise UnreadableError
    return request


def trail(request: bytes, context: Any) -> bytes:
    """The request is the name and the length of a trailer."""
    name, length = request.decode().split()
    context.set_trailing_metadata([(name, (b"t" if name.endswith("-bin") else "t") * int(length))])
    return b""


def add_handlers(server: Any, style: str) -> None:
    kinds = {False: grpc.stream_unary_rpc_method_handler, True: grpc.stream_stream_rpc_method_handler}
    methods: dict[str, Any] = {
        each.__name__: kinds[streams](each, deserialize) for each, streams in HANDLERS[style].items()
    }
    methods["length"] = grpc.unary_unary_rpc_method_handler(lambda request, _: b"%d" % len(request))
    methods["trail"] = grpc.unary_unary_rpc_method_handler(trail)
    methods["time_left"] = grpc.stream_unary_rpc_method_handler(lambda _, it: b"%f" % it.time_remaining())
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Generic", methods)])
    server.add_registered_method_handlers("Registered", methods)


class Denial(grpc.aio.ServerInterceptor):
    """What gRPC's example of an authenticating interceptor gives a call without a token."""

    async def intercept_service(self, continuation: Any, details: Any) -> Any:
        async def deny(request: bytes, context: Any) -> None:
            await context.abort(grpc.StatusCode.UNAUTHENTICATED)

        return await continuation(details) or grpc.unary_unary_rpc_method_handler(deny)


class Wrapping(grpc.ServerInterceptor):
    """It gives an upload's handler a generator for its requests, as interceptors that count them do."""

    def intercept_service(self, continuation: Any, details: Any) -> Any:
        handler = continuation(details)
        return grpc.stream_unary_rpc_method_handler(
            lambda requests, context: handler.stream_unary((each for each in requests), context)
        )


class InATask(grpc.aio.ServerInterceptor):
    """It runs an upload's handler in another task, as `asyncio.wait_for` does before Python 3.12."""

    async def intercept_service(self, continuation: Any, details: Any) -> Any:
        handler = await continuation(details)

        async def respond(requests: object, context: Any) -> Any:
            if handler.response_streaming:
                return await asyncio.ensure_future(anext(handler.stream_stream(requests, context)))
            return await asyncio.create_task(handler.stream_unary(requests, context))

        return grpc.stream_unary_rpc_method_handler(respond)


async def serve(style: str, address: str, interceptors: list[str], option: list[str]) -> None:
    guard = {"threads": Interceptor, "asyncio": AsyncInterceptor}[style]
    kinds: dict[str, Any] = {"guard": guard, "denial": Denial, "wrapping": Wrapping, "task": InATask}
    options = [(f"grpc.{name}", int(value)) for name, value in (each.split("=") for each in option)]
    make: Any = {"threads": grpc.server, "asyncio": grpc.aio.server}[style]
    server = make(
        ThreadPoolExecutor(64), interceptors=[kinds[name]() for name in interceptors], options=options
    )
    add_handlers(server, style)
    server.add_insecure_port(address)
    if started := server.start():
        await started
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, MAY_READ.set)
    # The asyncio server's `stop` is a coroutine.
    stop = {"threads": lambda: server.stop(0), "asyncio": lambda: asyncio.ensure_future(server.stop(0))}
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop[style])
    report("listening")
    await asyncio.Event().wait()


class Process:
    """This server, for a test. It is killed when `stack` closes."""

    def __init__(
        self,
        stack: contextlib.ExitStack,
        style: str,
        address: str,
        interceptors: str = "guard",
        options: str = "",
    ) -> None:
        command = [sys.executable, __file__, style, address, interceptors, options]
        self.process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(self.process.kill)
        assert self._line() == "listening"

    def _line(self) -> str:
        assert self.process.stdout
        return str(self.process.stdout.readline()).strip()

    async def seen(self) -> str:
        return await asyncio.to_thread(self._line)

    async def ending(self) -> str:
        """How the next upload ends, or that it has a false message."""
        while (seen := await self.seen()) == "message":
            pass
        return seen


if __name__ == "__main__":
    logging.disable()
    style, address, interceptors, options = sys.argv[1:]
    asyncio.run(serve(style, address, interceptors.split(), options.split()))
