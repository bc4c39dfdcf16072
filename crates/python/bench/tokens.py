"""A stream of tokens beside grpcio's: how long each item takes from its `yield` to the client's loop.

    pip install '.[bench]' && python crates/python/bench/tokens.py

Every server is a process of its own, and both ends read one monotonic clock. The subjects take turns, in rounds.
grpcio carries raw bytes, with no protobuf and no encryption. --long-call makes one call of that length instead.
"""

import argparse
import asyncio
import contextlib
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy
from calls import GRPC_OPTIONS, SETTLE_SECONDS, cpu_seconds, grpc_listen, serving

import lanebreak

ASK = struct.Struct("<Id")  # How many tokens, and the seconds before each.
TOKEN = struct.Struct("<Iq20x")  # Its number, and when it was yielded.


def tokens(request):
    count, gap = ASK.unpack(request)
    for number in range(count):
        if gap:
            time.sleep(gap)
        yield TOKEN.pack(number, time.monotonic_ns())


async def async_tokens(request):
    count, gap = ASK.unpack(request)
    for number in range(count):
        if gap:
            await asyncio.sleep(gap)
        yield TOKEN.pack(number, time.monotonic_ns())


class Lanebreak:
    @staticmethod
    def serve(announce, key):
        def generate(request):
            yield from tokens(request.body)

        @lanebreak.long_running
        def sleep(request):
            time.sleep(float(bytes(request.body)))
            return b"awake"

        with lanebreak.Endpoint("127.0.0.1:0", {"generate": generate, "sleep": sleep}, key=key) as server:
            announce(server.address)
            threading.Event().wait()

    @staticmethod
    def client(address, key):
        endpoint = lanebreak.Endpoint("127.0.0.1:0", key=key)
        return lambda request: endpoint.stream(address, "generate", request)


class LanebreakAsyncio:
    @staticmethod
    async def serve(announce, key):
        async def generate(request):
            async for token in async_tokens(request.body):
                yield token

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"generate": generate}, key=key) as server:
            announce(server.address)
            await asyncio.Future()

    @staticmethod
    def client(address, key):
        endpoint = lanebreak.AsyncEndpoint("127.0.0.1:0", key=key)
        return lambda request: endpoint.stream(address, "generate", request)


def grpc_generate(server, generate):
    return grpc_listen(server, {"Generate": grpc.unary_stream_rpc_method_handler(generate)})


class Grpcio:
    options = GRPC_OPTIONS

    @staticmethod
    def serve(announce, _key):
        server = grpc.server(ThreadPoolExecutor(1), options=GRPC_OPTIONS)
        address = grpc_generate(server, lambda request, _: tokens(request))
        server.start()
        announce(address)
        server.wait_for_termination()

    @classmethod
    def client(cls, address, _key, connect=grpc.insecure_channel):
        channel = connect(address, cls.options)
        generate = channel.unary_stream("/Bench/Generate", _registered_method=True)
        return lambda request, _open=channel: generate(request)


class GrpcioOneThread(Grpcio):
    """Its experimental option by which the reader polls for itself, and no thread hands the items over."""

    options = [*GRPC_OPTIONS, ("SingleThreadedUnaryStream", 1)]


class GrpcioAsyncio:
    @staticmethod
    async def serve(announce, _key):
        async def generate(request, _):
            async for token in async_tokens(request):
                yield token

        server = grpc.aio.server(options=GRPC_OPTIONS)
        address = grpc_generate(server, generate)
        await server.start()
        announce(address)
        await server.wait_for_termination()

    @staticmethod
    def client(address, key):
        return Grpcio.client(address, key, grpc.aio.insecure_channel)


class Row:
    """One subject's streams, and the processor time of both ends."""

    def __init__(self, subject, address, server, key):
        self.name, self.is_async = subject.__name__, asyncio.iscoroutinefunction(subject.serve)
        self.stream, self.server = subject.client(address, key), server
        self.reset()

    def reset(self):
        self.delays, self.firsts, self.cpu, self.seconds = [], [], 0, 0

    async def run(self, count, gap):
        cpu_before, began = cpu_seconds(self.server) + time.process_time(), time.monotonic_ns()
        stream = self.stream(ASK.pack(count, gap))
        if self.is_async:
            got = [(time.monotonic_ns(), token) async for token in stream]
        else:
            got = [(time.monotonic_ns(), token) for token in stream]
        self.cpu += cpu_seconds(self.server) + time.process_time() - cpu_before
        numbers, yielded = zip(*(TOKEN.unpack(token) for _, token in got), strict=True)
        assert numbers == tuple(range(count))
        self.delays += [(came - left) / 1e3 for (came, _), left in zip(got, yielded, strict=True)]
        self.firsts.append((got[0][0] - began) / 1e3 - gap * 1e6)
        self.seconds += (got[-1][0] - began) / 1e9
        time.sleep(SETTLE_SECONDS)

    def report(self):
        (median, tail), count = numpy.percentile(self.delays, [50, 99]), len(self.delays)
        figures = [median, tail, numpy.median(self.firsts), self.cpu / count * 1e6, count / self.seconds]
        print(f"{self.name:18}", *(f"{figure:10.0f}" for figure in figures))


async def compare(rows, arguments):
    for row in rows:
        await row.run(20, 0.001)
        row.reset()
    for _ in range(arguments.rounds):
        for row in rows:
            await row.run(arguments.tokens, arguments.gap_ms / 1e3)
    print(" " * 18, *(f"{title:>10}" for title in ["P50 us", "P99 us", "first us", "CPU us", "items/s"]))
    for row in rows:
        row.report()


async def main(arguments):
    key = lanebreak.generate_key()
    with contextlib.ExitStack() as servers:
        if arguments.long_call:
            (address, _), began = servers.enter_context(serving(Lanebreak, key)), time.monotonic()
            response = lanebreak.Endpoint(key=key).long_call(address, "sleep", b"%f" % arguments.long_call)
            return print(f"{bytes(response)} after {time.monotonic() - began:.3f} s")
        subjects = [Lanebreak, Grpcio, GrpcioOneThread, LanebreakAsyncio, GrpcioAsyncio]
        await compare(
            [Row(one, *servers.enter_context(serving(one, key)), key) for one in subjects], arguments
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, default=100, help="in each stream")
    parser.add_argument("--gap-ms", type=float, default=5, help="before each token")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--long-call", type=float, metavar="SECONDS")
    asyncio.run(main(parser.parse_args()))
