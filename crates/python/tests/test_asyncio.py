"""Calls from tasks, and their cancellation."""

import asyncio
import gc
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import can_resize, counted, eventually, pattern

import lanebreak
from lanebreak import errors


def run(work):
    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            return await work(endpoint)

    return asyncio.run(main(), debug=True)


async def cancel(task):
    task.cancel()
    await asyncio.wait([task])


def test_many_tasks_call_and_step_at_once(either_peer):
    async def work(endpoint):
        await endpoint.connect(either_peer.address)
        requests = [pattern(n * 50) for n in range(300)]
        calls = [endpoint.call(either_peer.address, "echo", request) for request in requests]
        step = endpoint.step((either_peer.address, "echo", request) for request in requests)
        assert await asyncio.gather(*calls, step) == [*requests, requests]
        with pytest.raises(errors.HandlerFailed):
            await endpoint.call(either_peer.address, "fail")

    run(work)


def test_cancelling_a_task_reaches_the_handler(client, either_peer):
    async def work(endpoint):
        task = asyncio.create_task(endpoint.call(either_peer.address, "hold"))
        await asyncio.to_thread(eventually, lambda: counted(client, either_peer, "held") == 1)
        await cancel(task)
        began = asyncio.get_running_loop().time()
        eventually(lambda: counted(client, either_peer, "released") == 1)
        assert asyncio.get_running_loop().time() - began < 1.5, "it was released only by its deadline"

    run(work)


def test_nothing_writes_to_a_buffer_after_its_call_was_cancelled_at_any_moment(peer):
    async def work(endpoint):
        buffers, interrupted, moments = [], 0, random.Random(1)
        while interrupted < 5:
            assert len(buffers) < 60, "no response was cut off in the middle"
            into = bytearray(8_000_000)
            task = asyncio.create_task(endpoint.call_into(peer.address, "pattern", b"8000000", into))
            watched = moments.randrange(2_000_000)
            while not task.done() and not any(into[watched : watched + 8]):
                await asyncio.sleep(0)
            await cancel(task)
            assert can_resize(into)
            interrupted += task.cancelled() and not any(into[-8:])
            into[:] = bytes(len(into))
            buffers.append(into)
        await asyncio.sleep(0.1)
        assert all(buffer == bytes(len(buffer)) for buffer in buffers)

    run(work)


def test_a_request_that_is_overwritten_after_its_cancellation_never_arrives_mixed():
    arrived = []

    async def work(endpoint):
        for n in range(40):
            request = bytearray(b"\1") * 4_000_000
            task = asyncio.create_task(endpoint.call(server.address, "keep", request))
            await asyncio.sleep(n * 0.0002)
            await cancel(task)
            request[:] = bytes(len(request))
        await endpoint.call(server.address, "keep", b"\1")

    handlers = {"keep": lambda request: arrived.append(b"\0" not in bytes(request.body))}
    with lanebreak.Endpoint("127.0.0.1:0", handlers) as server:
        run(work)
    assert arrived and all(arrived)


@pytest.mark.parametrize("one_way", [False, True])
def test_cancelling_does_not_wait_for_a_peer_that_is_frozen(peer, one_way):
    async def work(endpoint):
        await endpoint.call(peer.address, "echo")
        peer.send_signal(signal.SIGSTOP)
        request, into = bytearray(4_000_000), bytearray(4_000_000)
        arguments = peer.address, "echo", lanebreak.Lent(request)
        task = asyncio.create_task(
            endpoint.send(*arguments) if one_way else endpoint.call_into(*arguments, into)
        )
        await asyncio.sleep(0.01)
        assert not can_resize(request)
        began = asyncio.get_running_loop().time()
        await cancel(task)
        assert asyncio.get_running_loop().time() - began < 1.5, "it waited for the call's deadline"
        assert can_resize(request) and can_resize(into)

    run(work)


def test_closing_ends_the_calls_under_way(client, peer):
    async def work(endpoint):
        task = asyncio.create_task(endpoint.call(peer.address, "hold", bytes(100_000)))
        await asyncio.to_thread(eventually, lambda: counted(client, peer, "held") == 1)
        endpoint.close()
        with pytest.raises(errors.ClosedInFlight):
            await task

    run(work)


def test_loops_and_endpoints_leave_no_file_open(peer):
    def open_files():
        run(lambda endpoint: endpoint.call(peer.address, "echo"))
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    first = open_files()
    assert [open_files() for _ in range(10)][-1] <= first


def test_a_loop_lets_go_of_the_endpoints_that_it_has_read_for():
    def descriptors():
        gc.collect()
        return len(os.listdir("/proc/self/fd"))

    async def work(client):
        await client.connect(client.address)
        before = descriptors()
        for ends_by_closing in (True, False):
            server = lanebreak.AsyncEndpoint("127.0.0.1:0", {"echo": lambda request: request.body})
            assert await server.call(server.address, "echo", b"hi") == b"hi"
            if ends_by_closing:
                server.close()
            del server
        async with asyncio.timeout(10):
            while descriptors() > before:
                await asyncio.sleep(0.01)

    run(work)


def test_an_event_loop_that_polls_busily_still_runs_its_timers(either_peer):
    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", polling="busy") as endpoint:
            for size in range(20):
                assert await endpoint.call(either_peer.address, "echo", pattern(size)) == pattern(size)
                await asyncio.sleep(0.001)

    asyncio.run(main())


@pytest.mark.parametrize("then", ["closes", "blocks"])
def test_a_handler_that_has_returned_is_answered_whatever_its_loop_does_next(client, then):
    async def main(pool):
        has_run = asyncio.Event()

        async def wake(_):
            await asyncio.sleep(0)
            has_run.set()
            return b"done"

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"wake": wake}) as server:
            call = pool.submit(client.call, server.address, "wake")
            await has_run.wait()
            if then == "blocks":
                call.exception()
        return call.result()

    with ThreadPoolExecutor() as pool:
        assert asyncio.run(main(pool)) == b"done"
