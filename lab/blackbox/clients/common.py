"""What the Python clients share: the record, the payloads, and the conductor's orders."""

import itertools
import json
import os
import random
import sys
import threading
import time
import zlib

HOST, HOSTS, PROCESS, SEED = (
    int(os.environ[f"AUDIT_{name}"]) for name in ("HOST", "HOSTS", "PROCESS", "SEED")
)
MB = 1_000_000
POOL = memoryview(random.Random(SEED).randbytes(24 * MB))
IDS = itertools.count(PROCESS << 32)
resting = threading.Event()


def note(event, **fields):
    with open(os.environ["AUDIT_RECORD"], "ab", buffering=0) as record:
        record.write(json.dumps({"event": event, "t": time.monotonic(), **fields}).encode() + b"\n")


def digest(*messages):
    return " ".join(f"{len(message)}:{zlib.crc32(message):x}" for message in messages)


def address(host, port=17420):
    return f"{os.environ['AUDIT_NETWORK'][:-1]}{host + 1}:{port}"


def pick_peer(rng):
    return 0 if rng.random() < 0.5 else rng.randrange(1, HOSTS)


def payload(rng, weights=(10, 900, 80, 8, 2)):
    length = rng.randrange(rng.choices([2, 2048, 40_000, MB, 20 * MB], weights)[0])
    return POOL[rng.randrange(len(POOL) - length) :][:length]


def obey(loops, drain=None):
    """Once told to call, runs each of `loops` over and over, on a thread of its own."""

    def repeat(loop, rng):
        while not resting.wait(rng.uniform(0, 0.04)):
            loop(rng)

    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(1))
    note("ready")
    for order in sys.stdin:
        if order == "call\n":
            for number, loop in enumerate(loops):
                threading.Thread(
                    target=repeat, args=(loop, random.Random(f"{SEED} {PROCESS} {number}"))
                ).start()
            continue
        resting.set()
        if order == "drain\n":
            drain()
            break
    note("exit")
    os._exit(0)
