"""The members and callers of a service that restarts by quarters. They were written from `docs/services.md` alone."""

import hashlib
import json
import signal
import threading
import time

from record import Entry, digest

import lanebreak
from nodes import length, listening, repeat_on_threads

WAYS = {
    "key": lambda service, key, _: service.by_key(key),
    "key or next": lambda service, key, _: service.by_key(key).or_next(),
    "key with backup": lambda service, key, _: service.by_key(key).with_backup(),
    "any": lambda service, *_: service.any(),
    "any with backup": lambda service, *_: service.any().with_backup(),
    "member": lambda service, _, name: service.member(name),
}


def content(name, length):
    """It does without the record's pool, which would take a new member a second to read."""
    return hashlib.shake_128(name.encode()).digest(length)


def answer(request):
    head, _, body = bytes(request.body).partition(b"\n")
    call, nap, response_bytes = json.loads(head)
    visit = Entry("visit", call=call)
    time.sleep(nap)
    response = content(call + digest(body), response_bytes)
    visit.end(lengths=[len(body), response_bytes])
    return response


def member(seed, address):
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with lanebreak.Endpoint(address, {"answer": answer}) as endpoint:
        listening()
        while not stop.wait(0.05):
            pass
        endpoint.drain()


def outcome(result, expected):
    if isinstance(result, lanebreak.CallError):
        return "not executed" if isinstance(result, lanebreak.NotExecuted) else "failed"
    return "ok" if result == expected else "wrong"


def caller(seed, all_keys, lasting, rest):
    """Each way of choosing a member has a thread. It names only the `lasting` members, which never leave the list."""
    endpoint, service = lanebreak.Endpoint(), lanebreak.Service("file:members")

    def stepping(way):
        def step(rng):
            keys, names = rng.choices(all_keys, k=8), rng.choices(lasting, k=8)
            entry, calls, expected = Entry("fan-out", way=way, wanted=keys, names=names), [], []
            for nth, (key, name) in enumerate(zip(keys, names, strict=True)):
                call, most = f"{entry.id}/{nth}", rng.choices([2_000, 200_000], [19, 1])[0]
                body, response_bytes = content(call, length(rng, 1, most)), length(rng, 8, most)
                head = json.dumps([call, rng.uniform(0, 0.2) * (rng.random() < 0.01), response_bytes])
                calls.append((WAYS[way](service, key, name), "answer", [head.encode() + b"\n", body]))
                expected.append(content(call + digest(body), response_bytes))
            results = endpoint.step(calls)
            outcomes = list(map(outcome, results, expected))
            errors = [str(it) if isinstance(it, Exception) else None for it in results]
            entry.end(outcomes=outcomes, errors=errors, ok=set(outcomes) == {"ok"})
            time.sleep(rng.uniform(0, 2 * rest))

        return step

    repeat_on_threads(seed, *map(stepping, WAYS))
