"""Servers with a policy, and callers that try every method in every way. A request is the name of its entry."""

import signal
import time
from contextlib import suppress

from record import Entry, note

import lanebreak
from nodes import listening, repeat_on_threads

POLICY = {
    "router": ["get", "watch"],
    "engine": ["get", "put"],
    "admin": ["*"],
    "weights": ["get"],
    "*": ["public"],
}
CALLS, STREAMS = ["get", "put", "clear", "public"], ["watch", "dump"]
LONG_BYTES = 100_000


def is_allowed(role, method):
    return bool({method, "*"} & {*POLICY.get(role, ()), *POLICY["*"]})


def server(seed, address, key_file):
    def answer(request):
        note("admitted", call=bytes(request.body).rstrip().decode(), role=request.role)

    def generate(request):
        answer(request)
        yield b""

    handlers = dict.fromkeys(CALLS, answer) | dict.fromkeys(STREAMS, generate)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with lanebreak.Endpoint(address, handlers, key_file=key_file, allow=POLICY) as endpoint:
        with suppress(KeyboardInterrupt):
            listening()
            while True:
                time.sleep(0.05)
        endpoint.drain()


def caller(seed, key, servers, roles, call_as=None):
    """`servers` has each server's address, and `roles` the role that it should see."""
    endpoint = lanebreak.Endpoint(key=key)
    if call_as:
        endpoint.call_as(call_as[0], [servers[call_as[1]]])
    ways = {
        "call": endpoint.call,
        "one-way": endpoint.send,
        "metadata": lambda *call: endpoint.call(*call, metadata=b"get"),
        "long": lambda peer, method, request: endpoint.call(peer, method, request.ljust(LONG_BYTES)),
        "stream": lambda *call: list(endpoint.stream(*call)),
    }

    def step_to(name):
        def attempt(rng):
            way = rng.choice(list(ways))
            method = rng.choice(STREAMS if way == "stream" else CALLS)
            entry = Entry(
                "attempt",
                needs=[name],
                way=way,
                method=method,
                role=roles[name],
                allowed=is_allowed(roles[name], method),
            )
            try:
                ways[way](servers[name], method, entry.id.encode())
                entry.end(ok=True)
            except lanebreak.CallError as error:
                entry.end(
                    ok=False, error=type(error).__name__, refused=isinstance(error, lanebreak.NotExecuted)
                )
            time.sleep(0.01)

        return attempt

    repeat_on_threads(seed, *map(step_to, servers))
