"""Clients of `lanebreak cache`. `servers` has each server's node by its address."""

import contextlib
import random
import select
import socket
import struct
import time
from functools import partial

from record import Entry, check, content, digest

import lanebreak
from lanebreak.lmcache import Connector
from nodes import repeat_on_threads
from nodes.cp import fresh

# All values together fit in any one server, so that nothing is evicted.
SIZES = {f"key{number}": size for number, size in enumerate([1, 100, 9_000, 20_000, 300_000, 2_000_000] * 6)}


def through_connector(connector, operation, *arguments):
    """As LMCache's adapter does."""
    getattr(connector, f"submit_batch_{operation}")(*arguments)
    while not (completed := connector.drain_completions()):
        watch = select.poll()
        watch.register(connector.event_fd(), select.POLLIN)
        watch.poll(10_000)
    return completed[0][3]


def directly(cache, operation, *arguments):
    return getattr(cache, {"get": "get_into"}.get(operation, operation))(*arguments)


def batch(client, submit, servers, rng, **fields):
    keys, operation = (
        rng.sample(list(SIZES), rng.randint(1, 6)),
        rng.choice(["set"] * 4 + ["get"] * 8 + ["exists", "delete"]),
    )
    # Now and then a buffer has another length than its value.
    sizes = [SIZES[key] + (operation == "get" and rng.random() < 0.03) for key in keys]
    buffers = (
        [bytearray(fresh(rng, size) if operation == "set" else size) for size in sizes]
        if operation in ("set", "get")
        else None
    )
    values, needs = [digest(it) for it in buffers or ()], [servers[client.server_of(key)] for key in keys]
    entry = Entry(
        "batch",
        operation=operation,
        names=keys,
        needs=needs,
        stored=values,
        fits=[it in SIZES.values() for it in sizes],
        **fields,
    )
    results = submit(client, operation, keys, *[buffers] * bool(buffers))
    entry.end(results=results, ok=all(results))
    if operation == "get":
        entry.add(
            loaded=[
                digest(buffer) if is_hit else None for buffer, is_hit in zip(buffers, results, strict=False)
            ]
        )
    # A late read of a buffer would now store zeros, and a late write would undo them.
    for buffer in buffers or ():
        buffer[:] = bytes(len(buffer))
    time.sleep(0.01 if all(results) else 0.05)
    if operation == "get" and not all(results):
        check(
            "buffers",
            f"bytes that changed after batch {entry.id}",
            0,
            sum(len(it) - it.count(0) for it in buffers),
        )


def main(seed, servers):
    addresses = random.Random(seed).sample(list(servers), len(servers))
    with lanebreak.Cache(addresses) as cache, contextlib.closing(Connector(sorted(servers))) as connector:
        with lanebreak.Cache(addresses[1:]) as fewer:
            keys = [f"{seed} {number}" for number in range(1000)]
            check(
                "placement",
                "keys that move with the order",
                0,
                sum(cache.server_of(it) != connector.server_of(it) for it in keys),
            )
            moved = [it for it in keys if cache.server_of(it) not in (addresses[0], fewer.server_of(it))]
            check("placement", "keys that move when another server goes", 0, len(moved))
        repeat_on_threads(
            seed,
            *[partial(batch, cache, directly, servers)] * 2,
            partial(batch, connector, through_connector, servers),
        )


def evictions(seed, address, capacity):
    """Stores twice what fits, while one key is only looked up."""

    def fill(rng):
        names, size = [f"{rng.random()}" for _ in range(32)], capacity // 16
        all_stored = cache.set([kept := "k" * 1024], [b"1"])[0]
        for name in names:
            all_stored &= cache.set([name], [content(name, size)])[0]
            cache.exists([kept])
        if all_stored:
            found = cache.exists([kept, names[0], names[-1]])
            check(
                "eviction",
                "the key that was looked up, the oldest, and the newest",
                [True, False, True],
                found,
            )
        time.sleep(1)

    with lanebreak.Cache([address], timeout=1.5) as cache:
        repeat_on_threads(seed, fill)


def abuse(seed, address, metrics):
    """Small values with megabytes of metadata, and a line without end to the port of the metrics."""

    def store(rng):
        key = b"%d" % rng.getrandbits(60)
        with contextlib.suppress(lanebreak.CallError):
            ticket = int.from_bytes(endpoint.call(address, "cache.offer", struct.pack(">H", len(key)) + key))
            endpoint.call(address, ticket, bytes(65_536), metadata=bytes(7 << 20))
        time.sleep(0.1)

    def talk(rng):
        with contextlib.suppress(OSError), socket.create_connection(tuple(metrics), 1) as connection:
            for _ in range(300):
                connection.sendall(b"x" * (1 << 20))
        time.sleep(5)

    with lanebreak.Endpoint() as endpoint:
        repeat_on_threads(seed, store, talk)


def follower(seed, servers, members):
    """Clients that follow the file `members`: one that is always busy, one that rests for seconds, and ever new ones."""

    def use(cache, batches, rest, rng):
        for _ in range(batches):
            batch(cache, directly, servers, rng, moves=True)
        time.sleep(rng.uniform(0, rest))

    def newcomer(rng):
        with lanebreak.Cache(lanebreak.Service(f"file:{members}")) as cache:
            use(cache, 5, 0, rng)

    service = lanebreak.Service(f"file:{members}")
    busy, resting = lanebreak.Cache(service), lanebreak.Cache(service)
    repeat_on_threads(seed, *[partial(use, busy, 1, 0)] * 2, partial(use, resting, 5, 4), newcomer)


def visitor(seed, servers, members):
    """One client after another, with rests in which none is open."""

    def visit(rng):
        with lanebreak.Cache(lanebreak.Service(f"file:{members}")) as cache:
            for _ in range(25):
                batch(cache, directly, servers, rng, moves=True)
        time.sleep(rng.uniform(0, 2))

    repeat_on_threads(seed, visit)


def guest(seed, servers, number):
    """A client of the file `members` that makes some batches, and ends."""
    rng = random.Random(f"{seed} {number}")
    with lanebreak.Cache(lanebreak.Service("file:members")) as cache:
        for _ in range(30):
            batch(cache, directly, servers, rng, moves=True)


def resident(seed, servers):
    """Three clients of the file `members`, which rest for up to a tenth of a second, five seconds and twenty."""

    def use(cache, rest, rng):
        for _ in range(3):
            batch(cache, directly, servers, rng, moves=True)
        time.sleep(rng.uniform(0, rest))

    caches = {rest: lanebreak.Cache(lanebreak.Service("file:members")) for rest in (0.1, 5, 20)}
    repeat_on_threads(seed, *[partial(use, cache, rest) for rest, cache in caches.items()])
