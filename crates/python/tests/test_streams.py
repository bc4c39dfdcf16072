"""Streams and long calls, to servers of both styles, and what is left of them when a process dies or is paused."""

import asyncio
import contextlib
import itertools
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import counted, eventually, pattern

import lanebreak
from lanebreak import errors

LONG_SECONDS = 2.5
"""Longer than any call, and than either end bears silence."""


def expect(items, numbers):
    for number in numbers:
        assert int(bytes(next(items))) == number


def expect_until_broken(items, first):
    with pytest.raises(lanebreak.OutcomeUnknown):
        expect(items, itertools.count(first))


def is_released(client, peer, count=1):
    return counted(client, peer, "held") == counted(client, peer, "released") == count


def test_items_arrive_as_they_were_when_they_were_yielded(client, either_peer):
    words = [b"one", b"", pattern(3_000_000).replace(b",", b"."), b"two"]
    assert list(client.stream(either_peer.address, "words", b",".join(words))) == words


def test_an_error_follows_the_items_before_it_and_keeps_its_status(client, either_peer):
    items = client.stream(either_peer.address, "words", b"one,fail,two", metadata=b"why")
    assert next(items) == b"one"
    with pytest.raises(errors.HandlerFailed) as raised:
        next(items)
    assert (raised.value.code, raised.value.message, raised.value.method) == (404, "why", "words")
    with pytest.raises(errors.HandlerFailed, match="KeyError"):
        client.long_call(either_peer.address, "fail long")
    with pytest.raises(errors.UnknownMethod):
        client.long_call(either_peer.address, "absent")
    with pytest.raises(errors.UnknownMethod, match="expects a stream"):
        client.call(either_peer.address, "words", b"one")
    with pytest.raises(errors.UnknownMethod, match="expects a stream"):
        client.long_call(either_peer.address, "echo")


def test_a_long_call_outlives_two_seconds_or_ends_at_its_timeout(client, either_peer):
    with ThreadPoolExecutor(1) as thread:
        patient = thread.submit(client.long_call, either_peer.address, "sleep", b"%f" % LONG_SECONDS)
        with pytest.raises(TimeoutError):
            client.long_call(either_peer.address, "hold long", timeout=LONG_SECONDS)
        assert patient.result() == b"inf"
    eventually(lambda: is_released(client, either_peer))


def test_a_reader_that_stops_holds_back_the_generator_and_closing_closes_it(client, either_peer):
    with contextlib.closing(client.stream(either_peer.address, "numbers", b"100000")) as items:
        expect(items, range(1))
        time.sleep(0.5)
        assert counted(client, either_peer, "yielded") <= 60
        expect(items, range(1, 200))
    eventually(lambda: is_released(client, either_peer))


def test_tasks_stream_side_by_side_and_cancelling_one_cancels_its_handler(client, either_peer):
    async def read(endpoint):
        async with contextlib.aclosing(endpoint.stream(either_peer.address, "numbers", b"1000")) as items:
            for number in range(500):
                assert int(bytes(await anext(items))) == number

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            held = asyncio.create_task(endpoint.long_call(either_peer.address, "hold long"))
            await asyncio.to_thread(eventually, lambda: counted(client, either_peer, "held") == 1)
            await asyncio.gather(*(read(endpoint) for _ in range(4)))
            held.cancel()
            await asyncio.to_thread(eventually, lambda: is_released(client, either_peer, 5))

    asyncio.run(main())


def test_a_server_that_is_killed_and_restarted_never_continues_or_repeats_a_stream(client, either_peer):
    items = client.stream(either_peer.address, "numbers", b"10000")
    expect(items, range(1_000))
    either_peer.kill()
    either_peer.start()
    expect_until_broken(items, 1_000)
    assert counted(client, either_peer, "held") == 0


def test_a_short_pause_loses_nothing_and_a_long_one_ends_the_stream_at_both_ends(client, either_peer):
    items = client.stream(either_peer.address, "numbers", b"10000")
    for first in range(0, 3_000, 1_000):
        expect(items, range(first, first + 1_000))
        either_peer.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        either_peer.send_signal(signal.SIGCONT)
    either_peer.send_signal(signal.SIGSTOP)
    expect_until_broken(items, 3_000)
    either_peer.send_signal(signal.SIGCONT)
    eventually(lambda: is_released(client, either_peer))


def test_a_client_that_is_killed_has_its_generator_closed(client, either_peer):
    program = f"import lanebreak; list(lanebreak.Endpoint().stream('{either_peer.address}', 'hold long'))"
    with subprocess.Popen([sys.executable, "-c", program]) as doomed:
        try:
            eventually(lambda: counted(client, either_peer, "held") == 1)
        finally:
            doomed.kill()
    eventually(lambda: is_released(client, either_peer))


def test_draining_finishes_streams_and_refuses_new_ones(client):
    def numbers(_):
        yield from (pattern(100_000, number) for number in range(100))

    def is_refused():
        try:
            list(client.stream(server.address, "numbers"))
        except errors.Draining:
            return True

    with lanebreak.Endpoint("127.0.0.1:0") as server, ThreadPoolExecutor(1) as thread:
        server.handle("numbers", numbers)
        items = client.stream(server.address, "numbers")
        first, draining = next(items), thread.submit(server.drain)
        eventually(is_refused)
        assert [first, *items] == list(numbers(None))
        draining.result()
