"""Draws the steps of a host in C or Go, as the array of `Planned` that `host.h` reads."""

import itertools
import struct

from record import BLOCKS, CANCELS, FAIL, GO, HANG, MS, NOBODY, PANIC, PLAIN, SLEEP, STYLES, C

PLANNED = struct.Struct("<QIIBBBBI3Q4H")
LAYERS = {"c": C, "go": GO}


def spread(rng, low, high):
    return round((low + 1) * ((high + 1) / (low + 1)) ** rng.random()) - 1


def step(rng, load, layer, id, at):
    style = "unary gRPC" if load.get("grpc") else rng.choice(["step", "step", "call_into", "metadata"])
    width, hedges = (
        1 if load.get("grpc") else spread(rng, *load.get("width", (1, 1))),
        style == "step" and rng.random() < 0.2,
    )
    timeout = spread(rng, 2, 1_000) * MS * (rng.random() < 0.2)
    flags = rng.choices([0, CANCELS, BLOCKS * (layer == C)], [6, 2, 2])[0]
    terms = (
        at,
        timeout,
        spread(rng, 1, 50_000) * 1_000 * (flags == CANCELS),
        width,
        STYLES.index(style),
        flags,
        layer,
    )
    for nth in range(width):
        to, *others = rng.sample(load["to"], len(load["to"]))
        lengths = spread(rng, *load["request"]), spread(rng, *load["response"])
        # A panic ends a server of grpc-go, on any transport.
        act = rng.choices([PLAIN, SLEEP, FAIL, HANG, PANIC], [90, 6, 2, 1, not load.get("grpc")])[0]
        delay_us = spread(rng, *rng.choices([(500, 200_000), (400_000, 2_300_000)], [4, 1])[0]) * (
            act == SLEEP
        )
        yield PLANNED.pack(id | nth, *lengths, to, others[0] if hedges else NOBODY, act, 0, delay_us, *terms)


def plan(rng, number, host, zero, seconds):
    steps = []
    for nth, load in enumerate(host.loads):
        times = itertools.accumulate(rng.expovariate(load["rate"]) for _ in itertools.count())
        steps += [
            (at, number << 56 | nth << 48 | count << 16, load)
            for count, at in enumerate(itertools.takewhile(lambda it: it < seconds, times))
        ]
    layer = LAYERS[host.settings["role"]]
    calls = (
        call for at, id, load in sorted(steps) for call in step(rng, load, layer, id, zero + int(at * 1e9))
    )
    return b"".join(calls) + bytes(PLANNED.size)
