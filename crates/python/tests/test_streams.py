"""Streams and long calls, to servers of both styles, and what is left of them when a process dies or is paused."""

import asyncio
import contextlib
import itertools
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

import pytest
from conftest import BINARY
from support import counted, eventually, pattern, run_python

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


def test_a_stream_that_reaches_its_timeout_while_items_flow_has_timed_out():
    async def generate(request):
        while True:
            yield b"item"
            await asyncio.sleep(0.001)

    async def endings(address):
        # The timers of each endpoint tick in a phase of their own.
        async with lanebreak.AsyncEndpoint() as client:
            for number in range(30):
                # On a slow host the time may run out within the handshake, before there is a stream.
                with pytest.raises((TimeoutError, errors.Unreachable)):
                    async for _ in client.stream(address, "generate", timeout=0.01 + number * 0.00073):
                        pass

    async def run():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"generate": generate}) as server:
            return await asyncio.gather(*(endings(server.address) for _ in range(8)), return_exceptions=True)

    assert [error for error in asyncio.run(run()) if error] == []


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


@pytest.mark.parametrize("method", ["stream", "arrivals"])
def test_a_task_that_always_has_an_item_gives_way_to_its_loop(client, method):
    def burst(_):
        yield from [b"item"] * 20

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            calls = [(client.address, "one", b"")] * 20
            items = (
                endpoint.stream(client.address, "burst") if method == "stream" else endpoint.arrivals(calls)
            )
            await anext(items)
            await asyncio.sleep(0.2)
            turns = []
            async for _ in items:
                asyncio.get_running_loop().call_soon(turns.append, None)
                time.sleep(0.002)
            assert len(turns) == 19

    client.handle("burst", burst)
    client.handle("one", lambda _: b"item")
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


def test_a_drain_tells_its_generators_and_cancels_those_that_are_left_at_its_timeout():
    ended = []

    async def events(request):
        try:
            yield b"subscribed"
            while not (request.body == b"heeds" and request.draining):
                await asyncio.sleep(0.001)
        finally:
            ended.append(bytes(request.body))

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"events": events}) as endpoint:
            heeding, deaf = (endpoint.stream(endpoint.address, "events", it) for it in [b"heeds", b"deaf"])
            assert await anext(heeding) == await anext(deaf) == b"subscribed"
            with pytest.raises(ValueError, match="a drain cannot last -1 s"):
                await endpoint.drain(-1)
            await endpoint.drain(timeout=LONG_SECONDS)
            assert [event async for event in heeding] == []
            with pytest.raises(lanebreak.OutcomeUnknown):
                await anext(deaf)
            await asyncio.to_thread(eventually, lambda: ended == [b"heeds", b"deaf"])

    asyncio.run(main())


def test_a_stream_outlasts_a_freeze_as_long_as_its_silence_and_says_who_took_it(client, either_peer):
    anyone = lanebreak.Service([either_peer.address]).any()
    items, hasty = (client.stream(anyone, "numbers", b"10000", silence=it) for it in [30, None])
    expect(items, range(10))
    expect(hasty, range(10))
    assert items.peer == either_peer.address
    either_peer.send_signal(signal.SIGSTOP)
    expect_until_broken(hasty, 10)
    time.sleep(LONG_SECONDS)
    either_peer.send_signal(signal.SIGCONT)
    expect(items, range(10, 2_000))
    for silence in [-1, float("nan"), float("inf")]:
        with pytest.raises(ValueError, match="cannot outlast a silence"):
            client.long_call(anyone, "numbers", silence=silence)


def check_never_complete(items):
    for _ in range(2):
        with pytest.raises(errors.CutShort):
            next(items)


def test_a_stream_that_has_failed_or_was_closed_never_looks_complete(client, peer):
    failed, closed, whole = (
        client.stream(peer.address, "words", words) for words in [b"fail", b"a,b", b"a,b"]
    )
    with pytest.raises(errors.HandlerFailed):
        next(failed)
    check_never_complete(failed)
    assert next(closed) == b"a"
    closed.close()
    check_never_complete(closed)
    assert list(whole) == [b"a", b"b"]
    whole.close()
    assert list(whole) == []


@pytest.mark.parametrize(
    "items", ["stream(sys.argv[1], 'hold long')", "arrivals([(sys.argv[1], 'hold', b'')])"]
)
def test_what_comes_one_by_one_never_looks_complete_after_a_wait_was_interrupted(peer, items):
    program = f"""
        import ctypes, signal, sys, lanebreak
        endpoint = lanebreak.Endpoint()
        items = endpoint.{items}
        try:
            # All of this is native, so the signal is first noticed in the wait.
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            calls = map(getattr(ctypes.CDLL(None), "raise"), [signal.SIGALRM])
            next(zip(calls, items))
        except KeyboardInterrupt:
            pass
        try:
            print(list(items))
        except lanebreak.Error as error:
            print(type(error).__name__)
    """
    assert run_python(program, peer.address) == "CutShort\n"


@pytest.mark.parametrize("method", ["stream", "arrivals"])
@pytest.mark.parametrize("how", ["cancelled", "closed"])
def test_what_is_awaited_one_by_one_never_looks_complete_after_a_wait_was_cut(peer, method, how):
    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            arguments = [peer.address, "hold long"] if method == "stream" else [[(peer.address, "hold", b"")]]
            items = getattr(endpoint, method)(*arguments)
            waiting = asyncio.ensure_future(anext(items))
            await asyncio.sleep(0)
            with pytest.raises(RuntimeError, match="already"):
                await anext(items)
            waiting.cancel() if how == "cancelled" else await items.aclose()
            with pytest.raises(asyncio.CancelledError if how == "cancelled" else errors.CutShort):
                await waiting
            for _ in range(2):
                with pytest.raises(errors.CutShort):
                    await anext(items)

    asyncio.run(main())


def test_an_awaited_stream_never_looks_complete_with_an_item_missing_at_whichever_line_it_is_interrupted(
    client,
):
    def interrupt(frame, event, _):
        nonlocal lines_left
        if frame.f_code.co_name != "__anext__":
            return None
        lines_left -= event == "line"
        if lines_left < 0:
            raise InterruptedError
        return interrupt

    async def attempt():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            items, got = endpoint.stream(client.address, "two"), []
            sys.settrace(interrupt)
            with contextlib.suppress(InterruptedError):
                got.append(await anext(items))
            sys.settrace(None)
            with contextlib.suppress(errors.CutShort):
                assert got + [item async for item in items] == [b"first", b"second"]

    client.handle("two", lanebreak.streaming(lambda _: iter([b"first", b"second"])))
    for line in itertools.count():
        lines_left = line
        asyncio.run(attempt())
        if lines_left >= 0:
            break
    assert line > 5


@pytest.mark.parametrize("lost", ["an item", "an error"])
def test_a_reader_that_overtakes_a_wait_never_finds_a_stream_complete_without_its_result(client, lost):
    def generate(_):
        asked.wait()
        if lost == "an error":
            raise lanebreak.Status(1)
        yield from [b"first", b"second"]

    async def overtake_after(turns):
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            items = endpoint.stream(client.address, "generate")
            waiting = asyncio.ensure_future(anext(items))
            await asyncio.sleep(0)
            asked.set()
            # All arrives while the loop is blocked. Some turns later the wait is over, but its task has not run.
            time.sleep(0.1)
            for _ in range(turns):
                await asyncio.sleep(0)
            if lost == "an item":
                waiting.cancel()
            with contextlib.suppress(RuntimeError, errors.CutShort):
                rest = [item async for item in items]
                assert waiting.done() and [waiting.result(), *rest] == [b"first", b"second"]
            await asyncio.gather(waiting, return_exceptions=True)

    asked = threading.Event()
    client.handle("generate", generate)
    for turns in range(5):
        asked.clear()
        asyncio.run(overtake_after(turns))


@pytest.mark.parametrize(
    "how", ["its generator is closed", "an inner one is closed", "every task is cancelled"]
)
def test_a_stream_that_the_shutdown_of_its_loop_cuts_never_looks_complete(client, how):
    async def endless(_):
        while True:
            yield pattern(100_000)

    async def relay(request):
        with contextlib.suppress(asyncio.CancelledError):
            async for item in endless(request):
                yield item[:1]
                await go_on.wait()

    async def serve():
        return lanebreak.AsyncEndpoint("127.0.0.1:0", {"items": endless if "its" in how else relay})

    go_on = asyncio.Event()
    with contextlib.closing(asyncio.new_event_loop()) as loop, ThreadPoolExecutor(1) as thread:
        with contextlib.closing(loop.run_until_complete(serve())) as server:
            items = client.stream(server.address, "items", timeout=20)
            loop.run_until_complete(loop.run_in_executor(thread, next, items))
            if how == "every task is cancelled":
                for task in asyncio.all_tasks(loop):
                    task.cancel()
            else:
                loop.set_exception_handler(lambda *_: None)
                loop.run_until_complete(loop.shutdown_asyncgens())
                go_on.set()
            with pytest.raises(errors.HandlerFailed):
                loop.run_until_complete(loop.run_in_executor(thread, list, items))
            loop.run_until_complete(
                asyncio.wait([loop.create_task(asyncio.sleep(0)), *asyncio.all_tasks(loop)])
            )


def test_an_item_or_a_request_of_over_256_mib_is_refused_before_it_is_copied(client):
    huge = lanebreak.Pages(bytes(1 << 26), 1 << 26, [0] * 100_000)

    def generate(_):
        yield huge

    with pytest.raises(errors.RequestTooLarge):
        client.long_call(client.address, "generate", huge)
    client.handle("generate", generate)
    with pytest.raises(errors.HandlerFailed, match="256 MiB"):
        client.long_call(client.address, "generate")


@pytest.mark.skipif(not shutil.which("curl"), reason="it needs curl")
def test_a_generator_is_not_run_on_the_first_of_several_requests(client, start):
    """Python cannot send several. A gRPC call is such a stream: its headers, and then its message."""
    source, ran = Path(__file__).parents[2] / "grpc/src/lib.rs", []

    def generate(request):
        yield ran.append(request)

    client.handle(re.search(r'METHOD.*named\("(.*)"\)', source.read_text())[1], generate)
    proxy = start(BINARY, "proxy", "in", "--peer", client.address)
    command = "curl -si --noproxy * --http2-prior-knowledge -H content-type:application/grpc --data-binary @-"
    url, message = f"http://{proxy.address}/Any/Thing", bytes(5)
    done = subprocess.run([*command.split(), url], input=message, capture_output=True, timeout=20)
    assert not ran and "takes one request" in unquote(done.stdout)
