"""A signal's handler may raise wherever a function begins or a native one returns. These tests try each such place."""

import asyncio
import contextlib
import itertools
import sys
import time
from pathlib import Path

import pytest
from conftest import own_address
from support import can_resize, run_python

import lanebreak
from lanebreak import errors

PACKAGE = str(Path(lanebreak.__file__).parent)


class Interrupt:
    """Raises `KeyboardInterrupt` at one place in the package's code, counted from zero."""

    def __init__(self, place):
        self.places_left = place

    def __enter__(self):
        sys.setprofile(self.count)

    def __exit__(self, *_):
        sys.setprofile(None)

    def count(self, frame, event, _):
        if event in ["call", "c_return"] and frame.f_code.co_filename.startswith(PACKAGE):
            self.places_left -= 1
            if self.has_come:
                raise KeyboardInterrupt

    @property
    def has_come(self):
        return self.places_left < 0


def at_each_place(attempt):
    """Until an attempt ends before its interrupt."""
    for place in itertools.count():
        attempt(interrupt := Interrupt(place))
        if not interrupt.has_come:
            assert place > 0
            return


def give_up(_):
    raise TimeoutError


BRIEFLY = {"timeout": 0.01}
LENDING = {
    "call": lambda endpoint, peer, buffer: endpoint.call(peer, "any", buffer, **BRIEFLY),
    "call_into": lambda endpoint, peer, buffer: endpoint.call_into(peer, "any", b"", buffer, **BRIEFLY),
    "send": lambda endpoint, peer, buffer: endpoint.send(peer, "any", buffer, **BRIEFLY),
    "step": lambda endpoint, peer, buffer: endpoint.step([(peer, "any", buffer)], **BRIEFLY),
    "step_into": lambda endpoint, peer, buffer: endpoint.step_into([(peer, "any", b"", buffer)], **BRIEFLY),
    "quorum": lambda endpoint, peer, buffer: endpoint.quorum([(peer, "any", buffer)], 1, **BRIEFLY),
    "push": lambda endpoint, peer, buffer: endpoint.push(peer, "any", buffer, progress=give_up),
    "pull_into": lambda endpoint, peer, buffer: endpoint.pull_into(peer, "any", buffer, progress=give_up),
}


def check_buffer_is_free_after_each_interrupt(lend):
    def attempt(interrupt):
        buffer = bytearray(100_000)
        try:
            with interrupt:
                lend(buffer)
        except (KeyboardInterrupt, TimeoutError, lanebreak.Error):
            # Here the traceback still keeps every frame's locals.
            assert can_resize(buffer)

    at_each_place(attempt)


@pytest.mark.parametrize("method", LENDING)
def test_a_buffer_is_free_wherever_its_call_is_interrupted(client, method):
    check_buffer_is_free_after_each_interrupt(lambda buffer: LENDING[method](client, own_address(), buffer))


@pytest.mark.parametrize("method", LENDING)
def test_a_buffer_is_free_wherever_the_start_of_its_awaited_call_is_interrupted(method):
    async def main():
        def begin(buffer):
            with contextlib.closing(LENDING[method](endpoint, own_address(), buffer)) as coroutine:
                try:
                    coroutine.send(None)
                finally:
                    sys.setprofile(None)

        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            await endpoint.connect(endpoint.address)
            check_buffer_is_free_after_each_interrupt(begin)

    asyncio.run(main())


@pytest.mark.parametrize("method", ["set", "get_into"])
def test_a_buffer_is_free_wherever_its_batch_of_the_cache_is_interrupted(method):
    with lanebreak.Cache([own_address()], **BRIEFLY) as cache:
        check_buffer_is_free_after_each_interrupt(lambda buffer: getattr(cache, method)(["key"], [buffer]))


def test_the_requests_of_arrivals_are_free_wherever_the_loop_over_them_is_interrupted(client):
    check_buffer_is_free_after_each_interrupt(
        lambda buffer: [each for each in client.arrivals([(own_address(), "any", buffer)], **BRIEFLY)]
    )


def test_the_requests_of_arrivals_are_free_once_it_is_closed_unread(client):
    request = bytearray(100_000)
    arrivals = client.arrivals([(own_address(), "any", request)])
    arrivals.close()
    assert can_resize(request)

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            arrivals = endpoint.arrivals([(own_address(), "any", request)])
            await arrivals.aclose()
            assert can_resize(request)

    asyncio.run(main())


def test_a_lent_message_comes_back_wherever_its_call_is_interrupted_and_the_interrupt_is_kept(client):
    def attempt(interrupt):
        returns, buffer = [], bytearray(100_000)
        message = lanebreak.Lent(buffer, lambda: returns.append(can_resize(buffer)))
        with pytest.raises((KeyboardInterrupt, errors.CallError)) as raised, interrupt:
            client.call(own_address(), "any", message, **BRIEFLY)
        assert (raised.type is KeyboardInterrupt) == interrupt.has_come
        assert returns in ([], [True]) and can_resize(buffer)

    at_each_place(attempt)


def test_calls_end_and_serving_goes_on_wherever_an_event_loop_is_interrupted():
    async def start():
        endpoint = lanebreak.AsyncEndpoint("127.0.0.1:0", {"echo": lambda request: request.body})
        await endpoint.connect(endpoint.address)
        return endpoint

    def attempt(interrupt):
        calls = [loop.create_task(endpoint.call(peer, "echo", timeout=0.02)) for peer in peers]
        loop.run_until_complete(asyncio.sleep(0))
        time.sleep(0.03)  # So that the loop hears of both ends, and of the request, at once.
        # Only what the loop itself calls: a task that is interrupted has ended.
        count = interrupt.count
        interrupt.count = lambda *event: asyncio.current_task(loop) or count(*event)
        with contextlib.suppress(KeyboardInterrupt), interrupt:
            loop.run_until_complete(asyncio.sleep(0))
        loop.run_until_complete(asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), 20))
        assert loop.run_until_complete(endpoint.call(endpoint.address, "echo", b"still")) == b"still"

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        with contextlib.closing(endpoint := loop.run_until_complete(start())):
            peers = [own_address(), endpoint.address]
            at_each_place(attempt)


def test_ctrl_c_is_not_lost_while_the_error_of_a_call_is_put_in_words():
    program = """
        import ctypes, signal, lanebreak
        with lanebreak.Endpoint() as endpoint:
            arrivals = endpoint.arrivals([("127.0.0.1:9", "any", b"")])
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            # All of this is native, and the call has ended, so nothing notices the signal sooner.
            next(zip(map(getattr(ctypes.CDLL(None), "raise"), [signal.SIGALRM]), arrivals))
        except KeyboardInterrupt:
            print("interrupted")
    """
    assert run_python(program) == "interrupted\n"
