"""How a stream of requests ends behind `proxy out`, read from the HTTP/2 frames, since grpcio's server cannot tell.

Also the status of a call to a dead proxy. The argument is the `lanebreak` command.
"""

import os
import secrets
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager

import grpc

HOST = f"127.99.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
OUT, IN, UPSTREAM = (f"{HOST}:{port}" for port in (17400, 17411, 17410))
PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9
DATA, HEADERS, RST_STREAM, SETTINGS = 0, 1, 3, 4
END_STREAM = 1


@contextmanager
def proxy(*arguments):
    with subprocess.Popen([sys.argv[1], "proxy", *arguments], stderr=subprocess.PIPE) as process:
        try:
            assert any(b"listening" in line for line in process.stderr)
            yield process
        finally:
            process.kill()


def endings(connection):
    """Yields None for each frame of data, and a word for each frame that ends the stream."""
    connection.sendall(bytes([0, 0, 0, SETTINGS, 0, 0, 0, 0, 0]))
    stream = connection.makefile("rb")
    stream.read(PREFACE_BYTES)
    while header := stream.read(FRAME_HEADER_BYTES):
        stream.read(int.from_bytes(header[:3]))
        kind, flags = header[3:5]
        if kind == DATA:
            yield None
        if kind in (DATA, HEADERS) and flags & END_STREAM:
            yield "complete"
        if kind == RST_STREAM:
            yield "reset"
    yield "reset"


@contextmanager
def stream_under_way(timeout=None):
    """One message has reached the server. Yields ways to end the stream, and the frames that follow."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server((HOST, 17410)))
        listener.settimeout(5)
        far = stack.enter_context(
            proxy("out", "--listen", OUT, "--upstream", UPSTREAM, "--server-checks-uploads")
        )
        near = stack.enter_context(proxy("in", "--listen", IN, "--peer", OUT))
        channel = stack.enter_context(grpc.insecure_channel(IN, [("grpc.enable_http_proxy", 0)]))
        talk, finish = channel.stream_stream("/Audit/Talk"), threading.Event()
        stack.callback(finish.set)

        def requests():
            yield b"first"
            finish.wait()

        call = talk(requests(), timeout=timeout)
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(5)
        frames = endings(connection)
        assert next(frames) is None
        yield (
            dict(finish=finish.set, cancel=call.cancel, kill=near.kill, deadline=lambda: None),
            frames,
            far,
            talk,
        )


key = tempfile.NamedTemporaryFile("w", buffering=1)
print(secrets.token_hex(32), file=key)
os.environ["LANEBREAK_KEY_FILE"] = key.name

for way in "finish", "cancel", "deadline", "kill":
    with stream_under_way(timeout=0.5 if way == "deadline" else None) as (ways, frames, _, _):
        ways[way]()
        began = time.monotonic()
        ending, took = next(filter(None, frames)), time.monotonic() - began
        assert ending == ("complete" if way == "finish" else "reset") and took < 2, (way, ending, took)
        print(f"a gRPC stream after {way}: {ending} in {took:.2f} s")

with stream_under_way() as (_, _, far, talk):
    far.kill()
    time.sleep(1)
    call = talk(iter([]))
    assert call.code() == grpc.StatusCode.UNAVAILABLE, call.code()
    assert dict(call.initial_metadata() + call.trailing_metadata())["lanebreak-outcome"] == "not-executed"
print("gRPC with no server: as documented")
