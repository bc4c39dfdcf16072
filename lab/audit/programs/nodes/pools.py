"""Named servers that answer with their names, their name server, and a caller that records whom each call is for."""

import itertools
import os
import socket
import struct
import threading
import time
from pathlib import Path

from record import Entry

import lanebreak
from nodes import listening, repeat_on_threads, services

SLOW_SECONDS, TTL_SECONDS = 0.3, 30
NO_ERROR, SERVER_FAILURE, NO_SUCH_NAME = 0, 2, 3


def member(address, seed):
    services.member(address, seed, title=os.environ["AUDIT_NODE"])


def name_server(seed):
    """Answers from the file `hosts`, unless the file `resolver` says "fails", "slow" or "silent"."""

    def answer(query, client):
        mode, end = Path("resolver").read_text(), query.index(0, 12) + 5
        places = dict(reversed(line.split()) for line in Path("hosts").read_text().splitlines() if line)
        ip = places.get(query[13 : 13 + query[12]].decode().lower())
        code = SERVER_FAILURE if mode == "fails" else NO_ERROR if ip else NO_SUCH_NAME
        has_record = code == NO_ERROR and query[end - 4 : end - 2] == b"\0\1"
        reply = query[:2] + struct.pack(">5H", 0x8180 | code, 1, has_record, 0, 0) + query[12:end]
        if has_record:
            reply += struct.pack(">3HIH", 0xC00C, 1, 1, TTL_SECONDS, 4) + socket.inet_aton(ip)
        time.sleep(SLOW_SECONDS * (mode == "slow"))
        if mode != "silent":
            server.sendto(reply, client)

    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", 53))
        listening()
        while True:
            threading.Thread(target=answer, args=server.recvfrom(512)).start()


def main(seed, hosts, port, rest):
    names = [f"{host}:{port}" for host in hosts]
    endpoint, service = lanebreak.Endpoint(), lanebreak.Service(names)
    found = {name: lanebreak.Service(f"dns:{name}") for name in names}

    def by_key(name):
        keys = map(str, itertools.count())
        return service.by_key(next(key for key in keys if service.members_for(key, 1) == [name]))

    def calling(way, peer):
        def call(rng):
            host, timeout = rng.choice(hosts), rng.choice([0.1, 1])
            entry = Entry("named", way=way, wanted=host, timeout=timeout)
            request = str(entry.id).encode().ljust(rng.choice([0, 50_000]))
            [result] = endpoint.step([(peer(f"{host}:{port}"), "get", request)], timeout=timeout)
            ok = not isinstance(result, Exception)
            entry.end(ok=ok, giver=ok and bytes(result).decode().split()[0], error=not ok and str(result))
            time.sleep(rng.uniform(0, 2 * rest))

        return call

    ways = {"name": str, "member": service.member, "key": by_key, "dns": lambda name: found[name].any()}
    repeat_on_threads(seed, *[calling(way, peer) for way, peer in ways.items()] * 4)
