"""Python servers of streams, long calls, plain calls and pages. They drain on SIGTERM."""

import asyncio
import signal
import threading
import time

from record import content, note, now

import lanebreak
from nodes import listening
from nodes.plans import FAILURE_CODE, Run

PAGE_BYTES, PAGES = 20_000, 2_000


class Wordless(Exception):
    def __str__(self):
        raise ValueError


def begin(request):
    run = Run(request.metadata)
    run.receive(request.body)
    run.add(whole=True)
    return run


def finish(run):
    run.add(finished=True)
    if run.plan.ending == "status":
        raise lanebreak.Status(FAILURE_CODE, run.plan.id)
    if run.plan.ending == "oddly":
        raise Wordless


def generate(request):
    with begin(request) as run:
        wake = now() + run.plan.delay
        while now() < wake and not request.cancelled:
            time.sleep(0.02)
        buffer = bytearray()
        for response in run.responses:
            # An item is copied when it is yielded, so its buffer may be filled again.
            buffer[:] = response
            yield buffer
            buffer[:] = bytes(len(buffer))
            time.sleep(run.plan.gap / 2)
        finish(run)


async def generate_on_loop(request):
    with begin(request) as run:
        await asyncio.sleep(run.plan.delay)
        for response in run.responses:
            yield response
            await asyncio.sleep(run.plan.gap)
        finish(run)


def plain(request):
    with begin(request) as run:
        time.sleep(run.plan.delay)
        finish(run)
        return run.responses[0]


def plain_on_loop(request):
    with begin(request) as run:
        finish(run)
        return run.responses[0]


def on_threads(seed, address, threads=64):
    stopping, pages = threading.Event(), content("pages", PAGE_BYTES * PAGES)
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())

    def page(request):
        start = int(bytes(request.body)) * PAGE_BYTES
        return pages[start : start + PAGE_BYTES]

    with lanebreak.Endpoint(
        address, {"stream": generate, "plain": plain, "page": page}, handler_threads=threads
    ) as endpoint:
        listening()
        while not stopping.wait(0.05):
            pass
        endpoint.drain()


async def on_loop(seed, address):
    """On SIGHUP its loop is blocked for longer than a peer's silence is borne."""

    def block():
        began = now()
        time.sleep(2.5)
        note("held", begin=began)

    stopping, loop = asyncio.Event(), asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, stopping.set)
    loop.add_signal_handler(signal.SIGHUP, block)
    async with lanebreak.AsyncEndpoint(
        address, {"stream": generate_on_loop, "plain": plain_on_loop}
    ) as endpoint:
        listening()
        await stopping.wait()
        await endpoint.drain()
