"""Promises that take a small scene of their own, with no load.

Each probe says whether its promise held. It is played again `spoilt`, so that it cannot hold, and must then say no.
"""

import asyncio
import ctypes
import os
import select
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import lanebreak
from lanebreak import errors
from lanebreak.lmcache import Connector

KEY, MB = lanebreak.generate_key(), 1_000_000
HANDLERS = {"echo": lambda request: request.body, "nap": lambda _: time.sleep(0.6)}
hold_the_gil = ctypes.PyDLL(None).usleep


@contextmanager
def pair(handlers=HANDLERS, address="127.0.0.1:0", **settings):
    with lanebreak.Endpoint(address, handlers, key=KEY, **settings) as server:
        with lanebreak.Endpoint(address, key=KEY) as client:
            yield server, client


def calls_go_over_ipv6_and_by_name(spoilt):
    message = os.urandom(3 * MB)
    with pair(address="[::1]:0") as (server, client):
        echoes = [client.call(server.address, "echo", message)]
    with pair() as (server, client):
        echoes.append(
            client.call(str(server.address).replace("127.0.0.1", "localhost"), "echo", message[spoilt:])
        )
    return echoes == [message] * 2


def a_waiting_thread_leaves_the_gil_free(spoilt):
    with pair() as (server, client), ThreadPoolExecutor() as pool:
        longest, last = 0, time.monotonic()
        call = (
            pool.submit(hold_the_gil, 600_000) if spoilt else pool.submit(client.call, server.address, "nap")
        )
        while not longest or not call.done():
            time.sleep(0.001)
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        call.result()
        return longest < 0.2


def ctrl_c_ends_a_wait(spoilt):
    with pair() as (server, client):
        signal.signal(signal.SIGINT, signal.SIG_IGN if spoilt else signal.default_int_handler)
        began = time.monotonic()
        threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
        with suppress(KeyboardInterrupt):
            client.call(server.address, "nap")
        return time.monotonic() - began < 0.3


def a_queued_request_is_dropped_when_its_caller_gives_up(spoilt):
    ran = []
    with pair(HANDLERS | {"mark": lambda _: ran.append(1)}, handler_threads=1 + spoilt) as (server, client):
        nap = ThreadPoolExecutor().submit(client.call, server.address, "nap")
        time.sleep(0.1)
        with suppress(errors.CallError):
            client.call(server.address, "mark", timeout=0.1)
        nap.result()
        client.call(server.address, "echo")
    return not ran


def cancelling_a_task_cancels_its_handler(spoilt):
    async def scene():
        ended = asyncio.Event()

        async def hang(_):
            try:
                await asyncio.sleep(60)
            finally:
                ended.set()

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"hang": hang}, key=KEY) as endpoint:
            task = asyncio.ensure_future(endpoint.call(endpoint.address, "hang"))
            await asyncio.sleep(0.1)
            if not spoilt:
                task.cancel()
            await asyncio.sleep(0.3)
            task.cancel()
            return ended.is_set()

    return asyncio.run(scene())


def the_later_of_two_pushes_wins(spoilt):
    store, begun = lanebreak.MemoryStore(limit_bytes=1 << 30), threading.Event()
    with pair(link_gbps=1) as (server, client), lanebreak.Endpoint(key=KEY, link_gbps=0.5) as slow:
        server.serve_memory(store)
        earlier = ThreadPoolExecutor().submit(
            slow.push, server.address, "name", bytes(40 * MB), progress=lambda _: begun.set()
        )
        begun.wait(5)
        time.sleep(0.1)
        client.push(server.address, "other" if spoilt else "name", b"later" * MB)
        return isinstance(earlier.exception(), errors.Superseded) and store.get("name") == b"later" * MB


def a_cache_forgets_the_least_recently_used(spoilt):
    def results_of(batch):
        watch = select.poll()
        watch.register(cache.event_fd(), select.POLLIN)
        while watch.poll(5_000):
            for number, _, _, results in cache.drain_completions():
                if number == batch:
                    return results

    address, keys = f"127.99.{os.getpid() % 250}.1:17400", [f"key-{n}" for n in range(12)]
    command = [
        sys.argv[1],
        "cache",
        "--listen",
        address,
        "--no-key",
        "--memory",
        "1GiB" if spoilt else "32MiB",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            next(line for line in server.stderr if "listening" in line)
            cache = Connector(servers=[address], without_keys=True)
            for key in keys:
                results_of(cache.submit_batch_set([key], [bytes(4 * MB)]))
                results_of(cache.submit_batch_exists(keys[:1]))
            held = results_of(cache.submit_batch_exists(keys))
            cache.close()
        finally:
            server.kill()
    return held[0] and held[1:] == sorted(held[1:]) and 4 <= sum(held) <= (32 << 20) // (4 * MB)


PROBES = [
    calls_go_over_ipv6_and_by_name,
    a_waiting_thread_leaves_the_gil_free,
    ctrl_c_ends_a_wait,
    a_queued_request_is_dropped_when_its_caller_gives_up,
    cancelling_a_task_cancels_its_handler,
    the_later_of_two_pushes_wins,
    a_cache_forgets_the_least_recently_used,
]
verdicts = [(probe.__name__, probe(False), not probe(True)) for probe in PROBES]
for name, held, caught in verdicts:
    print(f"{name}: {'kept' if held else 'BROKEN'}; spoiling {'caught' if caught else 'MISSED'}")
sys.exit(0 if all(held and caught for _, held, caught in verdicts) else 1)
