"""A caller of named servers, which says in each call's entry whom it is for."""

import itertools
import time

from record import Entry

import lanebreak
from nodes import repeat_on_threads


def main(seed, hosts, port, rest):
    names = [f"{host}:{port}" for host in hosts]
    endpoint, service = lanebreak.Endpoint(), lanebreak.Service(names)
    found = {name: lanebreak.Service(f"dns:{name}") for name in names}

    def by_key(name):
        keys = map(str, itertools.count())
        return service.by_key(next(key for key in keys if service.members_for(key, 1) == [name]))

    def calling(way, peer):
        def call(rng):
            host = rng.choice(hosts)
            entry = Entry("named", way=way, wanted=host)
            request = str(entry.id).encode().ljust(rng.choice([0, 50_000]))
            [result] = endpoint.step([(peer(f"{host}:{port}"), "get", request)], timeout=rng.choice([0.1, 1]))
            entry.end(ok=not isinstance(result, Exception))
            time.sleep(rng.uniform(0, 2 * rest))

        return call

    ways = {"name": str, "member": service.member, "key": by_key, "dns": lambda name: found[name].any()}
    repeat_on_threads(seed, *[calling(way, peer) for way, peer in ways.items()] * 4)
