"""The interceptors of `lanebreak.grpc`, in real grpcio servers with no proxy before them."""

import asyncio
import inspect
import runpy
import socket
import struct
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, suppress
from typing import Any

import grpc
import pytest
from conftest import own_address
from grpc_server import HANDLERS, UNREADABLE, Process
from support import eventually

from lanebreak.grpc import AsyncInterceptor

KINDS = [(style, handler.__name__) for style, handlers in HANDLERS.items() for handler in handlers]
TOO_LONG = b"m" * ((4 << 20) + 1)
DATA, HEADERS, RST_STREAM, SETTINGS = 0, 1, 3, 4


@asynccontextmanager
async def served(style: str, interceptors: str = "guard") -> AsyncIterator[tuple[Process, Any, str]]:
    with ExitStack() as stack:
        server = Process(stack, style, address := own_address(), interceptors)
        async with asyncio.timeout(60):
            async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
                yield server, channel, address


async def responses(call: Any) -> bytes:
    return b"".join([response async for response in call])


@pytest.mark.parametrize("service", ["Generic", "Registered"])
@pytest.mark.parametrize(("style", "method"), KINDS)
def test_an_upload_is_complete_only_if_its_client_finished_it(style: str, method: str, service: str) -> None:
    async def run() -> None:
        async with served(style) as (server, channel, _):
            upload = channel.stream_stream(f"/{service}/{method}")
            for count in [0, 1, 30]:
                assert await responses(upload([b"m"] * count)) == b"done"
                assert [await server.seen() for _ in range(count + 1)] == ["message"] * count + ["complete"]
            for way in ["cancel", "too long"] * 5 + ["deadline"]:
                call = upload(timeout=1 if way == "deadline" else None)
                await call.write(b"m")
                assert await server.seen() == "message"
                # By now the handler waits in its next read.
                await asyncio.sleep(0.02)
                if way == "cancel":
                    call.cancel()
                elif way == "too long":
                    await asyncio.gather(call.write(TOO_LONG), return_exceptions=True)
                assert await server.seen() == "cut", way

    asyncio.run(run())


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def cuts(address: str, method: str) -> Iterator[tuple[socket.socket, bytes]]:
    """Connections whose upload has had one message, each with its last bytes: a second message, cut after each byte."""
    head = {":method": "POST", ":scheme": "http", ":path": f"/Generic/{method}", ":authority": "test"}
    head |= {"content-type": "application/grpc", "te": "trailers"}
    block = b"".join(b"\0%c%s%c%s" % (len(k), k.encode(), len(v), v.encode()) for k, v in head.items())
    message = b"\0\0\0\0\x03mmm"
    start = (
        frame(SETTINGS, 0, 0)
        + frame(SETTINGS, 1, 0)
        + frame(HEADERS, 4, 1, block)
        + frame(DATA, 0, 1, message)
    )
    closings = [frame(DATA, 0, 1, message)[:length] for length in range(9 + len(message) + 1)]
    resets = [
        frame(DATA, 0, 1, message[:length]) + frame(RST_STREAM, 0, 1, struct.pack(">I", code))
        for length in range(len(message) + 1)
        for code in [0, 2, 8]
    ]
    for last in closings + resets:
        with socket.create_connection((address.split(":")[0], int(address.split(":")[1]))) as connection:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + start)
            yield connection, last


async def endings_of_cuts(style: str, method: str, interceptors: str) -> set[str]:
    async with served(style, interceptors) as (server, _, address):
        endings = set()
        for connection, last in cuts(address, method):
            assert await server.seen() == "message"
            connection.sendall(last)
            connection.shutdown(socket.SHUT_WR)
            endings.add(await server.ending())
        return endings


@pytest.mark.parametrize(("style", "method"), KINDS)
def test_a_cancellation_arrives_before_a_second_read_ends_wherever_an_upload_is_cut(
    style: str, method: str
) -> None:
    """The interceptors rest on this order, which grpcio does not document."""
    assert asyncio.run(endings_of_cuts(style, method, "guard")) == {"cut"}


def test_a_grpcio_that_is_too_old_to_keep_that_order_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(grpc, "__version__", "1.49.1")
    with pytest.raises(ImportError, match="1.62 or later"):
        runpy.run_path(inspect.getfile(AsyncInterceptor))


def test_grpcio_alone_takes_such_a_cut_for_the_end() -> None:
    """When this fails, grpcio has been mended, and its newer versions need no interceptor."""
    assert "complete" in asyncio.run(endings_of_cuts("asyncio", "async_iterate", ""))


@pytest.mark.parametrize(("style", "method"), [("threads", "iterate"), ("asyncio", "async_iterate")])
def test_a_request_that_cannot_be_deserialized_cuts_its_upload(style: str, method: str) -> None:
    async def run() -> None:
        async with served(style) as (server, channel, _):
            call = channel.stream_unary(f"/Generic/{method}")([b"m", UNREADABLE, b"m"])
            assert await server.ending() == "cut"
            assert await call.code() != grpc.StatusCode.OK

    asyncio.run(run())


def test_a_handler_whose_reads_time_out_gets_every_message_and_no_early_end() -> None:
    async def slowly() -> AsyncIterator[bytes]:
        for _ in range(10):
            await asyncio.sleep(0.02)
            yield b"m"

    async def run() -> None:
        async with served("asyncio") as (server, channel, _):
            call = channel.stream_unary("/Generic/async_read_with_timeouts")(slowly())
            for expected in ["message"] * 10 + ["complete"]:
                assert await server.seen() == expected
            assert await call == b"done"

    asyncio.run(run())


def test_an_upload_fails_with_advice_if_an_earlier_interceptor_hides_its_requests() -> None:
    async def run() -> None:
        async with served("threads", "wrapping guard") as (_, channel, _):
            assert "put it first" in await channel.stream_unary("/Generic/iterate")([]).details()
        async with served("threads", "guard wrapping") as (_, channel, _):
            assert await channel.stream_unary("/Generic/iterate")([b"m"]) == b"done"

    asyncio.run(run())


@pytest.mark.parametrize("method", ["async_iterate", "async_generate"])
def test_an_upload_fails_with_advice_if_an_earlier_interceptor_moves_it_to_another_task(method: str) -> None:
    """A cancellation would reach that task too late."""

    async def run() -> None:
        async with served("asyncio", "task guard") as (_, channel, _):
            assert "put it first" in await channel.stream_unary(f"/Generic/{method}")([]).details()
        async with served("asyncio", "guard task") as (_, channel, _):
            assert await channel.stream_unary(f"/Generic/{method}")([b"m"]) == b"done"

    asyncio.run(run())


@pytest.mark.parametrize("style", HANDLERS)
def test_unary_calls_and_unknown_methods_are_left_alone(style: str) -> None:
    async def run() -> None:
        async with served(style) as (_, channel, _):
            assert await channel.unary_unary("/Generic/length")(b"abc") == b"3"
            assert await channel.unary_unary("/No/such")(b"").code() == grpc.StatusCode.UNIMPLEMENTED

    asyncio.run(run())


def test_an_asyncio_handler_keeps_its_statuses_timeouts_and_cleanup_and_a_stop_cuts_its_upload() -> None:
    endings: list[str] = []

    async def echo(requests: AsyncIterator[bytes], context: Any) -> AsyncIterator[bytes]:
        # This cancels the handler's own task, which must not count as a cut.
        with suppress(asyncio.TimeoutError):
            async with asyncio.timeout(0):
                await asyncio.Event().wait()
        try:
            async for request in requests:
                yield request
        except asyncio.CancelledError:
            await asyncio.sleep(0)
            endings.append("cut")
            raise
        await context.abort(grpc.StatusCode.NOT_FOUND)

    async def run() -> None:
        handler = grpc.method_handlers_generic_handler(
            "T", {"echo": grpc.stream_stream_rpc_method_handler(echo)}
        )
        server = grpc.aio.server(handlers=[handler], interceptors=[AsyncInterceptor()])
        server.add_insecure_port(address := own_address())
        await server.start()
        async with grpc.aio.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            upload: Any = channel.stream_stream("/T/echo")
            finished, unfinished = upload([b"m"]), upload()
            await unfinished.write(b"m")
            assert [await finished.read(), await unfinished.read()] == [b"m", b"m"]
            assert await finished.code() == grpc.StatusCode.NOT_FOUND
            await server.stop(None)
            await asyncio.to_thread(eventually, lambda: endings == ["cut"])

    asyncio.run(run())
