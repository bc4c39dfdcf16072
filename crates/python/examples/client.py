"""Makes one step of three calls to the example server: `python client.py [HOST:PORT]`."""

import sys

import lanebreak

server = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7400"
with lanebreak.Endpoint() as client:
    for result in client.step((server, "shout", word) for word in [b"one", b"two", b"three"]):
        if isinstance(result, lanebreak.CallError):
            print(result, file=sys.stderr)
        else:
            print(bytes(result).decode())
