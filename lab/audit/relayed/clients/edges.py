"""Promises about limits and refusals, each tried once, with no load and no faults."""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lanebreak
from lanebreak import errors

LARGEST = 256 << 20


def refused(error, action, *arguments):
    try:
        action(*arguments)
    except error:
        return
    raise AssertionError(f"no {error}")


key, outside = lanebreak.generate_key(), tempfile.TemporaryDirectory()
secret, served = Path(outside.name, "secret"), Path(outside.name, "served")
secret.write_text("secret")
served.mkdir()
(served / "link").symlink_to(outside.name)
handlers = {
    "echo": lambda request: request.body,
    "huge": lambda _: bytes(LARGEST + 1),
    "keep": lambda request: kept.append(request.body),
}
kept, server = [], lanebreak.Endpoint("127.0.0.1:0", handlers, key=key)
client, stranger, peer = (
    lanebreak.Endpoint(key=key),
    lanebreak.Endpoint(key=lanebreak.generate_key()),
    server.address,
)

message = os.urandom(LARGEST)
client.call(peer, "keep", message)
assert bytes(kept.pop()) == message
refused(errors.RequestTooLarge, client.call, peer, "keep", bytes(LARGEST + 1))
refused(errors.ResponseTooLarge, client.call, peer, "huge")
refused(errors.ResponseTooLarge, client.call_into, peer, "echo", b"four", bytearray(3))
refused(errors.UnknownMethod, client.call, peer, "other")
refused(errors.KeyMismatch, stranger.call, peer, "keep")
refused((BufferError, ValueError), client.call, peer, "keep", memoryview(b"abcd")[::2])
assert not kept

server.serve_folder(served)
for name in "../secret", "link/secret", str(secret):
    refused(errors.TransferError, client.pull, peer, name)
    refused(errors.TransferError, client.push, peer, name, b"spoilt")
assert secret.read_text() == "secret"
with lanebreak.Endpoint("127.0.0.1:0", key=key) as read_only:
    read_only.serve_folder(served, read_only=True)
    refused(errors.ObjectRefused, client.push, read_only.address, "new", b"")

if (child := os.fork()) == 0:
    refused(errors.ForkError, client.call, peer, "keep")
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0

# A restarted server listens for a moment before it is given its folder.
server.close()
push = ThreadPoolExecutor().submit(client.push, peer, "late", b"late", resume_for=5)
time.sleep(0.2)
server = lanebreak.Endpoint(peer, key=key)
time.sleep(0.1)
server.serve_folder(served)
push.result()
assert (served / "late").read_bytes() == b"late"
print("limits and refusals: as documented")
