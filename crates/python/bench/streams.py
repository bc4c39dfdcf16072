"""Many streams beside pyzmq: what a token costs, how late it is, and what idle streams cost their reader.

    pip install '.[bench]' && cargo build --release --example tokens
    unshare -rn python crates/python/bench/streams.py

tokens  A worker's engine ticks 50 times a second, and each tick gives every stream a token of 32 bytes. A token's delay
        runs from its tick to its reader, which checks its number. The CPU time is that of both processes.
idle    A router follows one silent stream from each of many peers. Those are addresses of eight processes.
fleet   The same with 19,200 peers, whose streams outlast a silence of 30 s.
flood   The tokens of 50 workers, first alone and then while the reader pulls a shard of 16 MB from each. The loopback
        device is then one FIFO of 10 Gbit/s, or of --gbit, with a buffer of 1 MB.

The subject `nothing` has the same generators and readers in one process, with a queue between them and no transport.
It runs in a network of its own. pyzmq has one socket for all streams, no encryption, and no check that its peers live.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

import uvloop
import zmq

import lanebreak

TICK_SECONDS, MEASURED_SECONDS = 0.02, 5
TOKEN = struct.Struct("<QQ16x")  # Its number, and the time of its tick.
RUST = Path(__file__).parents[3] / "target/release/examples/tokens"


class Engine:
    def __init__(self):
        self.tick, self.at = asyncio.Event(), 0

    async def run(self):
        for due in itertools.count(time.monotonic(), TICK_SECONDS):
            await asyncio.sleep(due - time.monotonic())
            tick, self.tick, self.at = self.tick, asyncio.Event(), time.time_ns()
            tick.set()

    async def tokens(self, kind):
        if kind == b"idle":
            yield TOKEN.pack(0, 0)
            await asyncio.Future()
        for number in itertools.count():
            await self.tick.wait()
            yield TOKEN.pack(number, self.at)


def on_messages(socket, take):
    """Reads as fast as pyzmq can: with no future for each message. Gives what must be called after a send."""

    def read():
        while socket.getsockopt(zmq.EVENTS) & zmq.POLLIN:
            take()

    asyncio.get_running_loop().add_reader(socket.FD, read)
    return read


async def serve_lanebreak(engine):
    async def tokens(request):
        async for token in engine.tokens(bytes(request.body)):
            yield token

    async with lanebreak.AsyncEndpoint(
        "0.0.0.0:0", {"tokens": tokens}, key=os.environ["BENCH_KEY"]
    ) as server:
        print(server.address.rpartition(":")[2], flush=True)
        await engine.run()


async def serve_pyzmq(engine):
    socket, tasks = zmq.Context.instance().socket(zmq.ROUTER), []
    socket.sndhwm, socket.backlog = 0, 4096

    async def generate(reader, request):
        async for token in engine.tokens(request[8:]):
            socket.send(reader, zmq.SNDMORE)
            socket.send(request[:8] + token)

    read = on_messages(
        socket, lambda: tasks.append(asyncio.create_task(generate(socket.recv(), socket.recv())))
    )
    print(socket.bind_to_random_port("tcp://0.0.0.0"), flush=True)
    tasks.append(asyncio.create_task(engine.run()))
    while True:  # A send may swallow the socket's signal.
        await asyncio.sleep(0.05)
        read()


def reader_of_lanebreak(silence):
    endpoint = lanebreak.AsyncEndpoint(key=os.environ["BENCH_KEY"])
    options = {"silence": silence} if silence else {}
    return lambda peer, kind: endpoint.stream(peer, "tokens", kind, **options)


def reader_of_pyzmq(_silence):
    sockets, queues = {}, {}

    def take(socket):
        message = socket.recv()
        queues[message[:8]].put_nowait(message[8:])

    async def stream(peer, kind):
        if peer not in sockets:
            socket = zmq.Context.instance().socket(zmq.DEALER)
            socket.sndhwm = socket.rcvhwm = 0
            socket.connect(f"tcp://{peer}")
            sockets[peer] = socket, on_messages(socket, lambda: take(socket))
        (socket, read), name = sockets[peer], struct.pack("q", len(queues))
        queue = queues[name] = asyncio.Queue()
        socket.send(name + kind)
        read()
        while True:
            yield await queue.get()

    return stream


async def serve_nothing(_engine):
    print(1, flush=True)
    await asyncio.Future()


def reader_of_nothing(_silence):
    tasks = [asyncio.create_task((engine := Engine()).run())]

    async def stream(_peer, kind):
        async def generate():
            async for token in engine.tokens(kind):
                queue.put_nowait(token)

        queue = asyncio.Queue()
        tasks.append(asyncio.create_task(generate()))
        while True:
            yield await queue.get()

    return stream


async def read(subject, streams, kind, silence, _shards, *peers):
    stream, delays, begun = globals()[f"reader_of_{subject}"](float(silence)), [], []

    async def follow(nth, peer):
        await asyncio.sleep(nth / 4000)
        expected = 0
        async for token in stream(peer, kind.encode()):
            number, at = TOKEN.unpack(token)
            delays.append(time.time_ns() - at)
            assert number == expected
            if (expected := expected + 1) == 1:
                begun.append(nth)

    async def measure():
        while len(begun) < int(streams):
            await asyncio.sleep(0.1)
        await asyncio.sleep(2)
        delays.clear()
        print("begin", flush=True)
        await asyncio.sleep(MEASURED_SECONDS)
        print("end", flush=True)
        ranked = sorted(delays) or [0]
        print(len(delays), ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100], 0, flush=True)
        os._exit(0)

    await asyncio.gather(measure(), *map(follow, range(int(streams)), itertools.cycle(peers)))


def cpu_seconds(processes):
    """By the kernel's clock for each process, which has this number."""
    return sum(time.clock_gettime(~process.pid << 3 | 2) for process in processes)


def run(subject, streams, kind, servers=1, peers=1, silence=0, shards=0):
    """Prints one row. `servers` are processes, and `peers` are their addresses."""
    program = (
        [os.environ.get("TOKENS", RUST)] if subject == "rust" else [sys.executable, __file__, "--as", subject]
    )
    with contextlib.ExitStack() as started:

        def start(*words):
            process = subprocess.Popen([*program, *map(str, words)], stdout=subprocess.PIPE, text=True)
            started.enter_context(process)
            started.callback(process.kill)
            return process

        workers = [start("serve") for _ in range(servers)]
        ports = [int(worker.stdout.readline()) for worker in workers]
        addresses = [f"127.1.{nth // 250}.{nth % 250 + 1}:{ports[nth % servers]}" for nth in range(peers)]
        reader, marks = start("read", streams, kind, silence, shards, *addresses), []
        print(f"{subject:9} {streams:5} {kind:6}", end=" ")
        for mark in ["begin\n", "end\n"]:
            if reader.stdout.readline() != mark:
                return print("lost a stream")
            marks.append((cpu_seconds([reader]), cpu_seconds(workers)))
        count, median, tail, shard_bytes = map(int, reader.stdout.readline().split())
    of_reader, of_workers = (end - begin for begin, end in zip(*marks, strict=True))
    if kind == "idle":
        return print(
            f"silence {silence or 'usual'}: {100 * of_reader / MEASURED_SECONDS:.1f}% of a core", flush=True
        )
    gbit = f" beside {shard_bytes * 8e-9 / MEASURED_SECONDS:.1f} Gbit/s" if shards else ""
    cpu = "" if shards else f" CPU {of_reader / count * 1e6:.1f}+{of_workers / count * 1e6:.1f} us"
    print(
        f"{count // MEASURED_SECONDS}/s P50 {median / 1e6:.2f} P99 {tail / 1e6:.2f} ms{cpu}{gbit}", flush=True
    )


def main(arguments):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    os.environ["BENCH_KEY"] = lanebreak.generate_key()
    for load in arguments.loads:
        if load == "tokens":
            for streams, subject in itertools.product([256, 1024], arguments.subjects):
                run(subject, streams, "tokens")
        elif load in ("idle", "fleet"):
            peers, silence = (400, 0) if load == "idle" else (19_200, 30)
            for subject in arguments.subjects:
                if subject in ("lanebreak", "rust") or (load, subject) == ("idle", "pyzmq"):
                    run(subject, peers, "idle", servers=8, peers=peers, silence=silence)
        else:
            fifo = ["tbf", "rate", f"{arguments.gbit}gbit", "burst", "256kb", "limit", "1mb"]
            subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", *fifo], check=True)
            for shards in [0, 50]:
                run("rust", 250, "tokens", servers=50, peers=50, shards=shards)
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--as"]:
        subject, role, *rest = sys.argv[2:]
        uvloop.run(globals()[f"serve_{subject}"](Engine()) if role == "serve" else read(subject, *rest))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--loads", nargs="+", default=["tokens", "idle", "fleet", "flood"])
    parser.add_argument("--subjects", nargs="+", default=["pyzmq", "lanebreak", "rust", "nothing"])
    parser.add_argument("--gbit", type=float, default=10)
    main(parser.parse_args())
