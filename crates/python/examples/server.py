"""Serves the method `shout` until it is stopped: `python server.py [ADDRESS]`.

It and its clients need the same key: name a file from `lanebreak keygen` in LANEBREAK_KEY_FILE.
"""

import sys
import threading

import lanebreak


def shout(request: lanebreak.Request) -> bytes:
    return bytes(request.body).upper()


address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7400"
with lanebreak.Endpoint(address, {"shout": shout}) as server:
    print("listening on", server.address, flush=True)
    threading.Event().wait()
