"""A `Lent` message comes back once, however early or abruptly its call ends."""

import asyncio
import contextlib
import inspect
import threading

import pytest
from support import eventually, run_python

import lanebreak
from lanebreak import Lent


async def cancel_at_once(call):
    (task := asyncio.create_task(call)).cancel()
    await asyncio.wait([task])
    # Its traceback keeps the call's arguments alive.
    return task


async def give_no_time(call):
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(call, 0)


async def close(call):
    call.close()


async def cancel_after_a_step(call):
    task = asyncio.create_task(call)
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])


async def finish(call):
    assert await call


def check_returned_once(returned, client):
    """The janitor goes in order, so a second return would come before that of a later message."""
    eventually(lambda: returned)
    with pytest.raises(TypeError):
        client.call(client.address, "echo", Lent("text", (later := threading.Event()).set))
    assert later.wait(20) and len(returned) == 1


@pytest.mark.parametrize("end", [cancel_at_once, give_no_time, close, cancel_after_a_step, finish])
def test_a_coroutine_returns_its_message_however_it_ends(client, peer, end):
    async def run(start):
        returned = []
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            assert inspect.iscoroutinefunction(endpoint.call)
            call = start(endpoint, Lent(bytearray(100_000), lambda: returned.append(None)))
            _kept = await end(call)
            check_returned_once(returned, client)

    asyncio.run(run(lambda endpoint, lent: endpoint.call(peer.address, "echo", lent)))
    asyncio.run(run(lambda endpoint, lent: endpoint.call(peer.address, "echo", request=lent)))
    asyncio.run(run(lambda endpoint, lent: endpoint.step([(peer.address, "echo", lent)])))


@pytest.mark.parametrize(
    "mistake",
    [
        lambda client, lent: client.call(None, "echo", lent),
        lambda client, lent: client.call(client.address, "echo", lent, no_such_option=1),
        lambda client, lent: client.send(client.address, None, lent),
        lambda client, lent: client.step((client.address, method, lent) for method in [None]),
        lambda client, lent: client.stream(client.address, "echo", lent, timeout="soon"),
    ],
)
def test_a_message_comes_back_from_a_call_with_an_argument_of_the_wrong_type(client, mistake):
    returned = []
    with pytest.raises(TypeError):
        mistake(client, Lent(b"message", lambda: returned.append(None)))
    check_returned_once(returned, client)


def test_a_message_that_a_step_sends_three_times_comes_back_once(client, peer):
    returned = []
    lent = Lent(bytearray(100_000), lambda: returned.append(None))
    assert client.step([(peer.address, "echo", lent)] * 3) == [bytes(100_000)] * 3
    check_returned_once(returned, client)


@pytest.mark.parametrize("second_has_started", [True, False])
def test_a_message_of_two_calls_comes_back_after_the_later(client, peer, second_has_started):
    async def main():
        returned, may_answer = [], asyncio.Event()

        async def slow(request):
            await may_answer.wait()
            return request.body

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"slow": slow}) as endpoint:
            lent = Lent(bytearray(100_000), lambda: returned.append(None))
            first = endpoint.call(peer.address, "echo", lent)
            second = endpoint.call(endpoint.address, "slow", lent)
            if second_has_started:
                second = asyncio.create_task(second)
            await first
            assert not returned
            may_answer.set()
            await second
            check_returned_once(returned, client)

    asyncio.run(main())


@pytest.mark.parametrize("kind", [lanebreak.Endpoint, lanebreak.AsyncEndpoint])
@pytest.mark.parametrize("method", ["step", "arrivals"])
def test_a_message_comes_back_from_a_step_whose_generator_raises(client, kind, method):
    def calls():
        yield client.address, "echo", Lent(bytearray(100_000), lambda: returned.append(None))
        raise LookupError

    returned = []
    with contextlib.closing(kind("127.0.0.1:0")) as endpoint, pytest.raises(LookupError):
        getattr(endpoint, method)(calls())
    check_returned_once(returned, client)


def test_a_server_that_closes_amid_long_responses_returns_them_all(client):
    value, lent, returned = bytes(4 << 20), [], []

    def lend(_):
        lent.append(None)
        return Lent(value, lambda: returned.append(None))

    for _ in range(20):
        server = lanebreak.Endpoint("127.0.0.1:0", {"lend": lend})
        with contextlib.closing(client.arrivals([(server.address, "lend", b"")] * 8)) as arrivals:
            next(arrivals)
            server.close()
        eventually(lambda: len(returned) == len(lent) > 0)


@pytest.mark.parametrize("kind", ["endpoint", "cache"])
def test_a_client_that_closes_amid_long_messages_ends_their_calls(peer, start_cache, kind):
    """In a process of its own, since a thread that hangs cannot be ended."""
    program = """
        import contextlib, logging, os, sys, threading, lanebreak
        logging.disable()
        kind, peer, cache = sys.argv[1:]

        def work(buffer):
            while not closing.is_set():
                with contextlib.suppress(lanebreak.CallError):
                    if kind == "cache":
                        client.set(["key"], [buffer]), client.get_into(["key"], [buffer])
                    else:
                        client.call_into(peer, "echo", buffer, buffer)
                is_busy.set()

        for _ in range(20):
            client = lanebreak.Cache([cache]) if kind == "cache" else lanebreak.Endpoint()
            closing, is_busy = threading.Event(), threading.Event()
            threads = [threading.Thread(target=work, args=[bytearray(4 << 20)]) for _ in range(6)]
            [thread.start() for thread in threads]
            is_busy.wait(), closing.set(), client.close()
            if any(thread.join(20) or thread.is_alive() for thread in threads):
                os._exit(1)
    """
    run_python(program, kind, peer.address, start_cache().address)
