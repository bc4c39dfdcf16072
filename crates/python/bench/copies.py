"""What safety costs: the median time with a writable buffer, which is copied or hashed, beside that with `bytes`.

python crates/python/bench/copies.py
"""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable

import lanebreak


async def median_us(start: Callable[[], Awaitable[object]], times: int) -> int:
    took = []
    for _ in range(times):
        began = time.perf_counter()
        await start()
        took.append(time.perf_counter() - began)
    return round(statistics.median(took) * 1e6)


async def measure(length: int, times: int) -> dict[str, int]:
    key, store = lanebreak.generate_key(), lanebreak.MemoryStore(1 << 30)
    array, constant, into = bytearray(b"x") * length, b"x" * length, bytearray(length)
    handlers: dict[lanebreak.Method, lanebreak.Handler] = {
        "array": lambda _: array,
        "bytes": lambda _: constant,
        "sink": lambda _: None,
    }
    store.insert("array", array)
    store.insert("bytes", constant)
    with lanebreak.Endpoint("127.0.0.1:0", handlers, key=key) as server:
        server.serve_memory(store)
        async with lanebreak.AsyncEndpoint(key=key) as client:
            peer = server.address
            cases: dict[str, Callable[[], Awaitable[object]]] = {
                "response, array": lambda: client.call_into(peer, "array", b"", into),
                "response, bytes": lambda: client.call_into(peer, "bytes", b"", into),
                "request, array": lambda: client.call(peer, "sink", array),
                "request, bytes": lambda: client.call(peer, "sink", constant),
                "push, array": lambda: client.push(peer, "pushed", array),
                "push, bytes": lambda: client.push(peer, "pushed", constant),
                "pull, array": lambda: client.pull_into(peer, "array", into),
                "pull, bytes": lambda: client.pull_into(peer, "bytes", into),
            }
            return {name: await median_us(start, times) for name, start in cases.items()}


if __name__ == "__main__":
    for length, times in [(100, 1000), (64_000, 300), (16_000_000, 20)]:
        print(length, asyncio.run(measure(length, times)))
