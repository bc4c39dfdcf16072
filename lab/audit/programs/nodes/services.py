"""The members of a service, and a router that calls them in every way that it can."""

import signal
import time

from record import Entry, note

import lanebreak
from nodes import listening, repeat_on_threads

WAYS = {
    "key": lambda service, key: service.by_key(key),
    "next": lambda service, key: service.by_key(key).or_next(),
    "any": lambda service, _: service.any(),
    "backup": lambda service, key: service.by_key(key).with_backup(),
}
KEYS, CALLS, LONG_BYTES = 500, 24, 50_000


def member(address, seed, title=None):
    def get(request):
        call = bytes(request.body).rstrip().decode()
        note("served", call=call)
        return f"{title or address} {call}".encode()

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with lanebreak.Endpoint(address, {"get": get}, handler_threads=2) as endpoint:
        try:
            listening()
            while True:
                time.sleep(0.05)
        except KeyboardInterrupt:
            endpoint.drain()


def router(seed):
    service, endpoint = lanebreak.Service("file:members"), lanebreak.Endpoint()

    def step_by(way):
        def step(rng):
            keys = [str(rng.randrange(KEYS)) for _ in range(CALLS)]
            entry = Entry("routed", way=way, wanted=keys)
            # The first request is a long message.
            requests = [f"{entry.id}/{nth}".encode().ljust(0 if nth else LONG_BYTES) for nth in range(CALLS)]
            results = endpoint.step(
                (WAYS[way](service, key), "get", request) for key, request in zip(keys, requests, strict=True)
            )
            errors = [it for it in results if isinstance(it, lanebreak.CallError)]
            entry.end(results=[written(it) for it in results], ok=not errors, error=str(errors[:1]))
            time.sleep(0.02)

        return step

    repeat_on_threads(seed, *map(step_by, WAYS))


def written(result):
    if isinstance(result, lanebreak.CallError):
        return "refused" if isinstance(result, lanebreak.NotExecuted) else "failed"
    return bytes(result).decode()
