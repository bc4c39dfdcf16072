"""Python's `call_into`, the cache and streams, each as a share of Rust's rate for the same load, on loopback.

    pip install '.[bench]' && cargo build --release && python crates/python/bench/rates.py

The loads and the method are those of `lanebreak bench --only bulk`. A pass fills up to a gigabyte with pieces of a
store, so neither end finds them in a processor's cache. The clock then stops, and every byte is checked.
Every server is a process of its own, and all settings are the defaults.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection

import numpy

import lanebreak

STORE_BYTES = 1 << 30
# By Rust's name for a load: each piece's length, and how many are under way at a time.
LOADS = {
    "one message at a time": (64 << 20, 1),
    "16 MB, 16 at a time": (16 << 20, 16),
    "256 KB, 64 at a time": (256 << 10, 64),
    "16 KB, 256 at a time": (16 << 10, 256),
    "256 KB alone": (256 << 10, 1),
}
MOST_PIECES = 8_192
MOST_STREAMS = 16
PASSES = 3


def make_store() -> memoryview:
    return numpy.random.PCG64(1).random_raw(STORE_BYTES // 8).data.cast("B")


def serve(pipe: Connection) -> None:
    store = make_store()

    async def get(request: lanebreak.Request) -> lanebreak.Lent:
        start, length = map(int, bytes(request.body).split())
        return lanebreak.Lent(store[start : start + length])

    async def items(request: lanebreak.Request) -> AsyncIterator[memoryview]:
        first, end, length = map(int, bytes(request.body).split())
        for start in range(first, end, length):
            yield store[start : start + length]

    async def run() -> None:
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"get": get, "items": items}) as server:
            pipe.send(server.address)
            await asyncio.Future()

    asyncio.run(run())


@dataclass
class Load:
    """Each way of moving the pieces fills all of `room` with the start of `store`."""

    store: memoryview
    room: memoryview
    piece_bytes: int
    depth: int

    def starts(self) -> range:
        return range(0, len(self.room), self.piece_bytes)

    def piece(self, memory: memoryview, start: int) -> memoryview:
        return memory[start : start + self.piece_bytes]

    async def gbps(self, fill: Callable[[], Awaitable[object]]) -> float:
        """Of the median pass. One more comes first, and does not count."""
        room, rates = numpy.frombuffer(self.room, numpy.uint64), []
        for _ in range(1 + PASSES):
            room[:] = 0
            began = time.perf_counter()
            await fill()
            rates.append(len(self.room) * 8e-9 / (time.perf_counter() - began))
            assert (room == numpy.frombuffer(self.store, numpy.uint64, len(room))).all()
        return statistics.median(rates[1:])

    async def by_calls(self, endpoint: lanebreak.AsyncEndpoint, server: str) -> float:
        async def call(starts: Iterator[int]) -> None:
            for start in starts:
                request = b"%d %d" % (start, self.piece_bytes)
                await endpoint.call_into(server, "get", request, self.piece(self.room, start))

        return await self.gbps(lambda: asyncio.gather(*map(call, [iter(self.starts())] * self.depth)))

    async def by_streams(self, endpoint: lanebreak.AsyncEndpoint, server: str) -> float:
        share = len(self.room) // min(self.depth, MOST_STREAMS)

        async def read(start: int) -> None:
            request = b"%d %d %d" % (start, start + share, self.piece_bytes)
            async for item in endpoint.stream(server, "items", request):
                self.piece(self.room, start)[:] = item
                start += len(item)

        return await self.gbps(lambda: asyncio.gather(*map(read, range(0, len(self.room), share))))

    async def by_cache(self, cache: lanebreak.Cache) -> float:
        groups = [self.starts()[at : at + self.depth] for at in range(0, len(self.starts()), self.depth)]
        batches = []
        for group in groups:
            keys = [f"{self.piece_bytes} {start}" for start in group]
            assert all(cache.set(keys, [self.piece(self.store, start) for start in group]))
            batches.append((keys, [self.piece(self.room, start) for start in group]))

        async def load() -> None:
            assert all(all(cache.get_into(*batch)) for batch in batches)

        return await self.gbps(load)


def rusts_rates(binary: str) -> dict[str, float]:
    output = subprocess.check_output([binary, "bench", "--only", "bulk", "--milliseconds", "300"], text=True)
    return {name: float(rate) for name, rate in re.findall(r"bulk rate, +(.+?) +([\d.]+) Gbit/s", output)}


@contextlib.contextmanager
def servers(binary: str) -> Iterator[tuple[str, str]]:
    """Gives the addresses of the store and of a cache."""
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("spawn").Process(target=serve, args=[theirs], daemon=True).start()
    command = [binary, "cache", "--listen", "127.0.0.1:0", "--memory", "4GiB"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as cache:
        try:
            assert cache.stderr
            yield ours.recv(), cache.stderr.readline().split()[-1]
        finally:
            cache.kill()


async def compare(rust: dict[str, float], server: str, cache: lanebreak.Cache) -> None:
    store, room = make_store(), memoryview(bytearray(STORE_BYTES))
    async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
        for name, (piece_bytes, depth) in LOADS.items():
            load = Load(store, room[: MOST_PIECES * piece_bytes], piece_bytes, depth)
            rates = {
                "call_into": await load.by_calls(endpoint, server),
                "cache": await load.by_cache(cache),
                "streams": await load.by_streams(endpoint, server),
            }
            shares = (f"{way} {rate:5.1f} ({rate / rust[name]:.2f})" for way, rate in rates.items())
            print(f"{name:<22} Gbit/s: Rust {rust[name]:5.1f}", *shares, sep="  ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/lanebreak")
    binary = parser.parse_args().binary
    with tempfile.NamedTemporaryFile("w", buffering=1) as key_file:
        print(lanebreak.generate_key(), file=key_file)
        os.environ["LANEBREAK_KEY_FILE"] = key_file.name
        rust = rusts_rates(binary)
        with servers(binary) as (server, cache_server), lanebreak.Cache([cache_server]) as cache:
            asyncio.run(compare(rust, server, cache))


if __name__ == "__main__":
    main()
