"""The host in Python: see README.md."""

import asyncio
import os
import re
import statistics
import struct
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

import lanebreak
from lanebreak import errors

PATTERN = memoryview(bytes(range(251)) * 70_000)
HEADER = (Path(__file__).parents[2] / "crates/c/include/lanebreak.h").read_text()
KINDS = {name.replace("_", ""): number for name, number in re.findall(r"LB_KIND_(\w+) = (\d+)", HEADER)}


def fail(_: lanebreak.Request) -> None:
    raise errors.Status(7, "on purpose")


async def hang(_: lanebreak.Request) -> None:
    print("started", flush=True)
    await asyncio.Future()


def items(ending: str) -> lanebreak.AsyncHandler:
    async def handler(request: lanebreak.Request) -> AsyncIterator[memoryview]:
        length, count = struct.unpack("<II", request.body)
        for nth in range(count):
            yield PATTERN[nth : nth + length]
        if ending == "-fail":
            fail(request)
        elif ending == "-hang":
            try:
                await hang(request)
            finally:
                print("ended", flush=True)

    return handler


def describe(error: errors.CallError) -> str:
    outcome = 1 if isinstance(error, errors.NotExecuted) else 2 if isinstance(error, errors.Executed) else 3
    status = f"{error.code} {error.message}" if isinstance(error, errors.HandlerFailed) else "0"
    return f"{outcome} {KINDS[type(error).__name__.upper()]} {status}"


async def stream(endpoint: lanebreak.AsyncEndpoint, line: str) -> str:
    _, peer, method, *numbers = line.split()
    (length, count, silence_ms), nth = map(int, numbers), 0
    request, silence = struct.pack("<II", length, count), silence_ms / 1e3 or None
    try:
        async for item in endpoint.stream(peer, method, request, silence=silence):
            if nth >= count or bytes(item) != bytes(PATTERN[nth : nth + length]):
                return "wrong"
            if (nth := nth + 1) == count:
                print("all came", flush=True)
    except errors.CallError as error:
        return describe(error)
    return "ok"


async def call(endpoint: lanebreak.AsyncEndpoint, line: str) -> str:
    verb, peer, method, *numbers = line.split()
    request_bytes, response_bytes, times = map(int, numbers)
    request = response_bytes.to_bytes(4, "little") + PATTERN[4:request_bytes]
    room, took = memoryview(bytearray(response_bytes)), []
    for _ in range(times):
        began = time.monotonic_ns()
        try:
            if verb == "into":
                response = room[: await endpoint.call_into(peer, method, request, room)]
            else:
                response = await endpoint.call(peer, method, request)
        except errors.CallError as error:
            return describe(error)
        took.append(time.monotonic_ns() - began)
        if bytes(response) != (request if method == "echo" else bytes(PATTERN[:response_bytes])):
            return "wrong"
    return f"ok {statistics.median_high(took)}"


async def main() -> None:
    handlers: dict[str | int, lanebreak.AsyncHandler] = {
        "echo": lambda request: request.body,
        "get": lambda request: PATTERN[: int.from_bytes(request.body[:4], "little")],
        "fail": fail,
        "hang": hang,
        **{f"items{ending}": items(ending) for ending in ["", "-fail", "-hang"]},
    }
    allow: dict[str, list[str]] = {}
    for role, method in (rule.split("=") for rule in os.environ.get("HOST_ALLOW", "").split()):
        allow.setdefault(role, []).append(method)
    async with lanebreak.AsyncEndpoint(sys.argv[1], handlers, allow=allow or {"*": ["*"]}) as endpoint:
        print("ready", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            print(await (stream if line.startswith("stream") else call)(endpoint, line), flush=True)


asyncio.run(main())
