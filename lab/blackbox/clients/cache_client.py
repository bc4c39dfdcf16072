"""Drives the LMCache connector directly: stores and loads in batches, over a small set of keys that get replaced."""

import random
import select
import time

from common import HOSTS, IDS, POOL, address, digest, note, obey, payload

from lanebreak.lmcache import Connector

KEYS = 60


def length_of(key):
    return len(payload(random.Random(key), (1, 3, 3, 6, 2))) + 1


def use(connector):
    watch = select.poll()
    watch.register(connector.event_fd(), select.POLLIN)

    def results_of(batch):
        while True:
            watch.poll()
            for number, _, _, results in connector.drain_completions():
                if number == batch:
                    return time.monotonic(), results

    def batch(rng):
        keys, storing = [f"key-{key}" for key in rng.sample(range(KEYS), 3)], rng.random() < 0.4
        ids, lengths = [next(IDS) for _ in keys], map(length_of, keys)
        buffers = [
            bytearray(POOL[rng.randrange(10**6) :][:length] if storing else length) for length in lengths
        ]
        kind, submit = (
            ("store", connector.submit_batch_set) if storing else ("load", connector.submit_batch_get)
        )
        for id, key, value in zip(ids, keys, [digest(buffer) for buffer in buffers], strict=False):
            note("send", id=id, kind=kind, name=key, digest=value, bytes=length_of(key))
        ended, results = results_of(submit(keys, buffers))
        before = [digest(buffer) for buffer in buffers]
        time.sleep(0.05)
        for id, buffer, value, succeeded in zip(ids, buffers, before, results, strict=False):
            outcome = "ok" if succeeded else "failed" if storing else "miss"
            note("end", id=id, t=ended, outcome=outcome, digest=value if succeeded else None)
            note("touched", id=id, changed=digest(buffer) != value)

    return batch


obey([use(Connector(servers=[address(host) for host in range(HOSTS)])) for _ in range(3)])
