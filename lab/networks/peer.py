"""The programs on the two hosts, which make and answer the same calls over Lanebreak and over TCP.

peer.py serve IP [ALIAS]
peer.py tcp|lanebreak HOST:PORT     does the `Job` on each line of its input, and prints its errors
"""

import contextlib
import ctypes
import json
import os
import random
import socket
import struct
import sys
import threading
import time
import zlib
from dataclasses import dataclass

import lanebreak

PORT = 7400
# TCP gets as long for a call as Lanebreak does.
CALL_SECONDS = 2.0
SO_NO_CHECK = 11
WORD = struct.Struct("I")

Pieces = list[bytes | memoryview]


@dataclass
class Job:
    """So many calls, one after another, and more until the seconds have passed."""

    count: int
    request_bytes: int
    response_bytes: int
    seconds: float = 0
    call_seconds: float = CALL_SECONDS
    # From a child of `fork`, which opens its own endpoint or connection.
    in_child: bool = False
    # Linux refuses to send batches from a socket that makes no checksums.
    without_checksums: bool = False


def blob() -> memoryview:
    return memoryview(random.Random(0).randbytes(1_000_003) * 64)


def send(tcp: socket.socket, pieces: Pieces) -> None:
    length = sum(map(len, pieces))
    framed: Pieces = [WORD.pack(length), *pieces]
    for piece in [b"".join(framed)] if length < 65_536 else framed:
        tcp.sendall(piece)


def receive(tcp: socket.socket, length: int | None = None) -> memoryview:
    whole = rest = memoryview(bytearray(length or WORD.unpack(receive(tcp, WORD.size))[0]))
    while rest:
        if not (count := tcp.recv_into(rest)):
            raise ConnectionError("closed")
        rest = rest[count:]
    return whole


def serve(ip: str, *aliases: str) -> None:
    data = blob()

    def answer(request: memoryview) -> Pieces:
        """A request ends with the length that it wants back. The response begins with the request's checksum."""
        return [WORD.pack(zlib.crc32(request[: -WORD.size])), data[: WORD.unpack(request[-WORD.size :])[0]]]

    def converse(tcp: socket.socket) -> None:
        with tcp, contextlib.suppress(OSError):
            while True:
                send(tcp, answer(receive(tcp)))

    family = socket.AF_INET6 if "[" in ip else socket.AF_INET
    listener = socket.create_server((ip.strip("[]"), PORT), family=family, dualstack_ipv6=ip == "[::]")
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with lanebreak.Endpoint(f"{ip}:{PORT}", {"work": lambda request: answer(request.body)}, aliases=aliases):
        print("ready", flush=True)
        while True:
            threading.Thread(target=converse, args=[listener.accept()[0]], daemon=True).start()


class OverLanebreak:
    def __init__(self, server: str) -> None:
        self.server, self.endpoint = server, lanebreak.Endpoint()

    def call(self, request: Pieces, seconds: float) -> memoryview:
        return self.endpoint.call(self.server, "work", request)


class OverTcp:
    """Keeps one connection, and opens another after a failure."""

    def __init__(self, server: str) -> None:
        host, _, port = server.rpartition(":")
        self.server = host.strip("[]"), int(port)
        self.kept: socket.socket | None = None

    def call(self, request: Pieces, seconds: float) -> memoryview:
        began = time.monotonic()
        tcp, self.kept = self.kept or socket.create_connection(self.server, seconds), None
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tcp.settimeout(seconds)
        send(tcp, request)
        response, self.kept = receive(tcp), tcp
        if time.monotonic() - began > seconds:
            raise TimeoutError(f"it took over {seconds} s")
        return response


def errors_of(job: Job, caller: OverLanebreak | OverTcp, data: memoryview) -> list[str]:
    """Stops at the second error. Wrong bytes end the process."""
    if job.without_checksums:
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            ctypes.CDLL(None).setsockopt(descriptor, socket.SOL_SOCKET, SO_NO_CHECK, WORD.pack(1), WORD.size)
    body, errors, made, began = data[: job.request_bytes], list[str](), 0, time.monotonic()
    expected = WORD.pack(zlib.crc32(body)) + data[: job.response_bytes]
    while len(errors) < 2 and (made < job.count or time.monotonic() - began < job.seconds):
        made += 1
        try:
            response = caller.call([body, WORD.pack(job.response_bytes)], job.call_seconds)
        except (OSError, lanebreak.CallError) as error:
            errors.append(f"call {made}: {type(error).__name__}: {error}")
        else:
            assert bytes(response) == expected, "wrong bytes"
    return errors


def call(transport: str, server: str) -> None:
    connect = OverTcp if transport == "tcp" else OverLanebreak
    caller, data = connect(server), blob()
    print("ready", flush=True)
    for line in sys.stdin:
        job = Job(**json.loads(line))
        if not job.in_child:
            print(json.dumps(errors_of(job, caller, data)), flush=True)
        elif child := os.fork():
            assert os.waitpid(child, 0)[1] == 0, "the child failed"
        else:
            print(json.dumps(errors_of(job, connect(server), data)), flush=True)
            os._exit(0)


if __name__ == "__main__":
    serve(*sys.argv[2:]) if sys.argv[1] == "serve" else call(*sys.argv[1:])
