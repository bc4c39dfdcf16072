"""A step of 36 lookups over ten servers, beside pyzmq's. Every server is a process of its own.

    pip install '.[bench]' && python crates/python/bench/steps.py

Keys follow Zipf's law, a value has 100 to 2,000 bytes, and every answer is checked. Event loops are uvloop's.
pyzmq has no encryption, and is driven by hand from the loop's readers, which is faster than `zmq.asyncio`.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import threading
import time
import zlib

import numpy
import uvloop
import zmq
from calls import SETTLE_SECONDS, cpu_seconds, serving

import lanebreak

SERVERS, CALLS, KEYS = 10, 36, 100_000
FILLER = bytes(2_000)
asyncio.set_event_loop_policy(uvloop.EventLoopPolicy())


def lookup(key):
    return bytes(key) + FILLER[: 100 + zlib.crc32(key) % 1_900]


class Asyncio:
    @staticmethod
    async def serve(announce, key):
        async def get(request):
            return lookup(request.body)

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"get": get}, key=key) as server:
            announce(server.address)
            await asyncio.Future()

    @staticmethod
    def client(addresses, key):
        endpoint, service = lanebreak.AsyncEndpoint("127.0.0.1:0", key=key), lanebreak.Service(addresses)
        return lambda keys: endpoint.step([(service.by_key(it), "get", it) for it in keys])


class Threads(Asyncio):
    """Only its servers differ."""

    @staticmethod
    def serve(announce, key):
        with lanebreak.Endpoint("127.0.0.1:0", {"get": lambda it: lookup(it.body)}, key=key) as server:
            announce(server.address)
            threading.Event().wait()


def read_all(socket, take):
    while socket.getsockopt(zmq.EVENTS) & zmq.POLLIN:
        take(socket)


class Pyzmq:
    @staticmethod
    async def serve(announce, _key):
        def answer(socket):
            caller, request = socket.recv(), socket.recv()
            socket.send(caller, zmq.SNDMORE)
            socket.send(request[:8] + lookup(request[8:]))

        socket = zmq.Context.instance().socket(zmq.ROUTER)
        announce(f"tcp://127.0.0.1:{socket.bind_to_random_port('tcp://127.0.0.1')}")
        asyncio.get_running_loop().add_reader(socket.FD, read_all, socket, answer)
        read_all(socket, answer)
        await asyncio.Future()

    @staticmethod
    def client(addresses, _key):
        loop, waiting, numbers = asyncio.get_running_loop(), {}, itertools.count()
        sockets = [zmq.Context.instance().socket(zmq.DEALER) for _ in addresses]

        def take(socket):
            response = socket.recv()
            waiting.pop(response[:8]).set_result(response[8:])

        for socket, address in zip(sockets, addresses, strict=True):
            socket.linger = 0
            socket.connect(address)
            loop.add_reader(socket.FD, read_all, socket, take)

        async def step(keys):
            futures = [loop.create_future() for _ in keys]
            for key, future in zip(keys, futures, strict=True):
                number = next(numbers).to_bytes(8, "little")
                waiting[number] = future
                sockets[zlib.crc32(key) % SERVERS].send(number + key)
            for socket in sockets:
                read_all(socket, take)
            return [await future for future in futures]

        return step


async def measure(step, servers, batches, width, seconds):
    times, ends_at = [], time.monotonic() + seconds

    async def keep_stepping():
        while (began := time.monotonic()) < ends_at:
            keys, values = next(batches)
            responses = await step(keys)
            times.append(time.monotonic() - began)
            assert [bytes(it) for it in responses] == values

    def cpu():
        return numpy.array([time.process_time(), sum(map(cpu_seconds, servers))])

    before = cpu()
    await asyncio.gather(*[keep_stepping() for _ in range(width)])
    micros = numpy.array([*numpy.percentile(times, [50, 99]), *(cpu() - before) / len(times)]) * 1e6
    await asyncio.sleep(SETTLE_SECONDS)
    return [len(times) / seconds, *micros]


async def main(arguments):
    names, weights = [b"user:%d" % it for it in range(KEYS)], [1 / (1 + it) for it in range(KEYS)]
    drawn = random.choices(names, weights, k=500 * CALLS)
    steps = [drawn[at : at + CALLS] for at in range(0, len(drawn), CALLS)]
    batches, key = itertools.cycle([(it, list(map(lookup, it))) for it in steps]), lanebreak.generate_key()
    print(" " * 12, *(f"{it:>11}" for it in ["steps/s", "P50 us", "P99 us", "caller us", "servers us"]))
    for subject in [Asyncio, Threads, Pyzmq]:
        with contextlib.ExitStack() as stack:
            addresses, servers = zip(
                *[stack.enter_context(serving(subject, key)) for _ in range(SERVERS)], strict=True
            )
            step = subject.client(list(addresses), key)
            await measure(step, servers, batches, 1, 0.5)
            for width in arguments.open_steps:
                figures = await measure(step, servers, batches, width, arguments.seconds)
                print(f"{subject.__name__:8} x{width:<2}", *(f"{it:11.0f}" for it in figures))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=2.5)
    parser.add_argument("--open-steps", type=int, nargs="+", default=[1, 16])
    asyncio.run(main(parser.parse_args()))
