"""An `AsyncEndpoint` may outlive the event loop that ran its handlers."""

import asyncio
import contextlib
import contextvars

import pytest
from support import run_python
from test_roles import status

import lanebreak
from lanebreak import errors

TENANT = contextvars.ContextVar("tenant", default=b"nobody")


async def whose(_):
    return TENANT.get()


async def tokens(_):
    yield b"first"
    await asyncio.Event().wait()


async def build():
    return lanebreak.AsyncEndpoint("127.0.0.1:0", {"whose": whose, "tokens": tokens}, admin="127.0.0.1:0")


def test_a_server_whose_loop_has_closed_refuses_requests_and_is_not_ready(client):
    with contextlib.closing(asyncio.run(build())) as server:
        server.set_ready(True)
        assert status(server, "/readyz") == 503
        with pytest.raises(errors.Draining):
            client.call(server.address, "whose")
        with pytest.raises(errors.Draining):
            client.long_call(server.address, "tokens", timeout=20)


@pytest.mark.parametrize("how", ["entered", "given a handler", "used for a call"])
def test_it_serves_again_on_each_later_loop_that_uses_it(client, how):
    async def use(server):
        TENANT.set(b"somebody")
        if how == "entered":
            await server.__aenter__()
        elif how == "given a handler":
            server.handle("later", whose)
        else:
            await server.connect(client.address)
        assert status(server, "/readyz") == 200
        assert await asyncio.to_thread(client.call, server.address, "whose") == b"nobody"
        assert await asyncio.to_thread(next, client.stream(server.address, "tokens")) == b"first"

    with contextlib.closing(asyncio.run(build())) as server:
        for _ in range(2):
            asyncio.run(use(server))


def test_a_later_loop_does_not_make_a_server_ready_that_said_it_was_not():
    async def use(server):
        async with server:
            assert status(server, "/readyz") == 503

    server = asyncio.run(build())
    server.set_ready(False)
    asyncio.run(use(server))


def test_streams_end_with_their_loop_and_the_first_refusal_is_logged(monkeypatch):
    """In a process of its own, since the loop is closed with its tasks pending."""
    monkeypatch.delenv("LANEBREAK_LOG")
    program = """
        import asyncio, lanebreak, logging.handlers, os, queue
        async def tokens(_):
            yield b"first"
            await asyncio.Event().wait()
        async def build():
            return lanebreak.AsyncEndpoint("127.0.0.1:0", {"tokens": tokens})
        records, loop, client = queue.Queue(), asyncio.new_event_loop(), lanebreak.Endpoint()
        logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
        server = loop.run_until_complete(build())
        running = client.stream(server.address, "tokens", timeout=20)
        loop.run_until_complete(loop.run_in_executor(None, next, running))
        waiting = client.stream(server.address, "tokens", timeout=20)
        loop.close()
        for stream in running, waiting, client.stream(server.address, "tokens", timeout=20):
            try:
                next(stream)
            except lanebreak.Error as error:
                print(type(error).__name__, flush=True)
        while "event loop that ran the handlers has closed" not in records.get(timeout=20).getMessage():
            pass
        os._exit(0)
    """
    assert run_python(program).split() == ["HandlerFailed", "Draining", "Draining"]
