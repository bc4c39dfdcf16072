"""A small call beside grpcio's and pyzmq's. Every server is a process of its own.

    pip install '.[bench]' && python crates/python/bench/calls.py

The others carry raw bytes, with no protobuf and no encryption. Lanebreak encrypts, and has its default settings.
A thread that waits for its reply polls briefly before it sleeps, so pyzmq is also measured polling.
"""

import argparse
import asyncio
import contextlib
import ctypes
import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy
import zmq
import zmq.asyncio

import lanebreak

SMALL = bytes(100)
ROUNDS = 4
# Lanebreak's own thread looks in for this long after the last call, which must not count against the next subject.
SETTLE_SECONDS = 0.11
GRPC_OPTIONS = [("grpc.optimization_target", "latency"), ("grpc.enable_retries", 0)]


class Lanebreak:
    """Each subject has `serve`, which announces its address and never returns, and `client`, which gives a call."""

    @staticmethod
    def serve(announce, key):
        handlers = {"echo": lambda request: request.body}
        with lanebreak.Endpoint("127.0.0.1:0", handlers, key=key) as server:
            announce(server.address)
            threading.Event().wait()

    @staticmethod
    def client(address, key):
        endpoint = lanebreak.Endpoint("127.0.0.1:0", key=key)
        return lambda request: endpoint.call(address, "echo", request)


class LanebreakAsyncio:
    @staticmethod
    async def serve(announce, key):
        async def echo(request):
            return request.body

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"echo": echo}, key=key) as server:
            announce(server.address)
            await asyncio.Future()

    @staticmethod
    def client(address, key):
        endpoint = lanebreak.AsyncEndpoint("127.0.0.1:0", key=key)
        return lambda request: endpoint.call(address, "echo", request)


def grpc_echo(server, echo):
    return grpc_listen(server, {"Echo": grpc.unary_unary_rpc_method_handler(echo)})


def grpc_listen(server, methods):
    server.add_registered_method_handlers("Bench", methods)
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Bench", methods)])
    return f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"


class Grpcio:
    @staticmethod
    def serve(announce, _key):
        server = grpc.server(ThreadPoolExecutor(1), options=GRPC_OPTIONS)
        address = grpc_echo(server, lambda request, _: request)
        server.start()
        announce(address)
        server.wait_for_termination()

    @staticmethod
    def client(address, _key, connect=grpc.insecure_channel):
        channel = connect(address, GRPC_OPTIONS)
        echo = channel.unary_unary("/Bench/Echo", _registered_method=True)
        return lambda request, _open=channel: echo(request)


class GrpcioAsyncio:
    @staticmethod
    async def serve(announce, _key):
        async def echo(request, _):
            return request

        server = grpc.aio.server(options=GRPC_OPTIONS)
        address = grpc_echo(server, echo)
        await server.start()
        announce(address)
        await server.wait_for_termination()

    @staticmethod
    def client(address, key):
        return Grpcio.client(address, key, grpc.aio.insecure_channel)


def zmq_server(context, announce):
    socket = context.socket(zmq.REP)
    announce(f"tcp://127.0.0.1:{socket.bind_to_random_port('tcp://127.0.0.1')}")
    return socket


def zmq_client(context, address):
    socket = context.socket(zmq.REQ)
    socket.connect(address)
    return socket


class Pyzmq:
    receive = staticmethod(zmq.Socket.recv)

    @classmethod
    def serve(cls, announce, _key):
        socket = zmq_server(zmq.Context.instance(), announce)
        while True:
            socket.send(cls.receive(socket))

    @classmethod
    def client(cls, address, _key):
        socket = zmq_client(zmq.Context.instance(), address)
        return lambda request: socket.send(request) or cls.receive(socket)


class PyzmqPolling(Pyzmq):
    @staticmethod
    def receive(socket):
        while not socket.get(zmq.EVENTS) & 1:
            pass
        return socket.recv()


class PyzmqAsyncio:
    @staticmethod
    async def serve(announce, _key):
        socket = zmq_server(zmq.asyncio.Context.instance(), announce)
        while True:
            await socket.send(await socket.recv())

    @staticmethod
    def client(address, _key):
        socket = zmq_client(zmq.asyncio.Context.instance(), address)

        async def call(request):
            await socket.send(request)
            return await socket.recv()

        return call


def run_server(subject, pipe, key):
    asyncio.run(subject.serve(pipe.send, key))


@contextlib.contextmanager
def serving(subject, key):
    """Gives the server's address and its process."""
    ours, theirs = multiprocessing.Pipe()
    server = multiprocessing.get_context("spawn").Process(target=run_server, args=(subject, theirs, key))
    server.start()
    try:
        yield ours.recv(), server.pid
    finally:
        server.kill()


def cpu_seconds(process):
    clock = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(process, ctypes.byref(clock)) == 0
    return time.clock_gettime(clock.value)


class Row:
    """One subject's small calls, and the processor time of both ends."""

    def __init__(self, subject, address, server, key):
        self.name, self.is_async = subject.__name__, asyncio.iscoroutinefunction(subject.serve)
        self.call, self.server = subject.client(address, key), server
        self.times, self.cpu = [], 0

    async def run(self, seconds, gap_seconds):
        cpu_before, until = cpu_seconds(self.server) + time.process_time(), time.perf_counter() + seconds
        while (began := time.perf_counter()) < until:
            response = await self.call(SMALL) if self.is_async else self.call(SMALL)
            self.times.append(time.perf_counter() - began)
            assert response == SMALL
            if gap_seconds:
                time.sleep(gap_seconds)
        self.cpu += cpu_seconds(self.server) + time.process_time() - cpu_before
        time.sleep(SETTLE_SECONDS)

    def figures_us(self):
        return numpy.array([*numpy.percentile(self.times, [50, 99]), self.cpu / len(self.times)]) * 1e6


async def compare_small(subjects, key, seconds, gap_seconds):
    """They take turns, since a virtual machine's wakings drift. Each is held against the first."""
    with contextlib.ExitStack() as servers:
        rows = [Row(subject, *servers.enter_context(serving(subject, key)), key) for subject in subjects]
        for row in rows:
            await row.run(seconds / ROUNDS, gap_seconds)
            row.times, row.cpu = [], 0
        for row in rows * ROUNDS:
            await row.run(seconds / ROUNDS, gap_seconds)
    for row in rows:
        columns = zip(["P50", "P99", "CPU"], row.figures_us(), rows[0].figures_us(), strict=True)
        print(
            f"100 B  {row.name:<18}",
            *(f"{name} {us:6.1f} us {us / base:5.2f}x " for name, us, base in columns),
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1.0, help="for each measurement")
    parser.add_argument(
        "--gap-ms", type=float, default=0, help="between small calls, so that threads fall asleep"
    )
    parser.add_argument("--only", choices=["pyzmq"])
    arguments, key = parser.parse_args(), lanebreak.generate_key()
    for group in [(Pyzmq, Lanebreak, Grpcio, PyzmqPolling), (PyzmqAsyncio, LanebreakAsyncio, GrpcioAsyncio)]:
        subjects = group[:2] if arguments.only == "pyzmq" else group
        asyncio.run(compare_small(subjects, key, arguments.seconds, arguments.gap_ms / 1e3))
