"""The far end of the tests, written with threads or with asyncio."""

import argparse
import asyncio
import collections
import contextlib
import itertools
import logging
import sys
import threading
import time

from support import pattern

import lanebreak

counts = collections.Counter()


def fail(_):
    raise KeyError("no such shard")


def count(request):
    counts[bytes(request.body).decode()] += 1


def hold(request):
    counts["held"] += 1
    while not request.cancelled:
        time.sleep(0.001)
    counts["released"] += 1


async def hold_task(_):
    counts["held"] += 1
    try:
        await asyncio.Future()
    finally:
        counts["released"] += 1


def numbers(request):
    """Without end, each as long as the request says."""
    counts["held"] += 1
    try:
        for number in itertools.count():
            counts["yielded"] += 1
            yield (b"%d" % number).ljust(int(bytes(request.body)))
    finally:
        counts["released"] += 1


def words(request):
    """From one buffer, which it fills again and again."""
    buffer = bytearray()
    for word in bytes(request.body).split(b","):
        if word == b"fail":
            refuse(request)
        buffer[:] = word
        yield buffer


def refuse(request):
    raise lanebreak.Status(404, request.metadata.decode())


def sleep(request):
    time.sleep(float(bytes(request.body)))
    return b"%f" % request.time_left


async def sleep_task(request):
    await asyncio.sleep(float(bytes(request.body)))
    return b"%f" % request.time_left


async def numbers_task(request):
    with contextlib.closing(numbers(request)) as each:
        for number in each:
            yield number


HANDLERS = {
    "numbers": numbers,
    "words": words,
    "refuse": refuse,
    "metadata": lambda request: request.metadata,
    "sleep": lanebreak.long_running(sleep),
    "hold long": lanebreak.long_running(hold),
    "fail long": lanebreak.long_running(fail),
    "echo": lambda request: request.body,
    "pattern": lambda request: pattern(int(bytes(request.body))),
    "fail": fail,
    "not a buffer": lambda _: "text",
    "count": count,
    "counted": lambda request: b"%d" % counts[bytes(request.body).decode()],
    7: lambda request: request.peer.encode(),
}


def serve(address):
    with lanebreak.Endpoint(address, HANDLERS | {"hold": hold}) as endpoint:
        print("listening on", endpoint.address, file=sys.stderr)
        threading.Event().wait()


async def serve_tasks(address):
    async def echo(request):
        return request.body

    async def fail_later(request):
        fail(request)

    coroutines = {"hold": hold_task, "echo": echo, "fail": fail_later, "numbers": numbers_task}
    coroutines |= {
        "sleep": lanebreak.long_running(sleep_task),
        "hold long": lanebreak.long_running(hold_task),
    }
    async with lanebreak.AsyncEndpoint(address, HANDLERS | coroutines) as endpoint:
        print("listening on", endpoint.address, file=sys.stderr)
        await asyncio.Future()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--listen")
    parser.add_argument("--style", default="blocking")
    arguments = parser.parse_args()
    logging.disable()
    if arguments.style == "asyncio":
        asyncio.run(serve_tasks(arguments.listen))
    else:
        serve(arguments.listen)
