"""When the sender of a one-way message is told that its handler has begun."""

import asyncio
import itertools
import subprocess
import sys
import time

import pytest
from support import eventually

import lanebreak

# A handler that gives no sign counts as started after this long, and never sooner.
START_SECONDS = 0.05


def test_a_message_to_a_coroutine_succeeds_at_its_first_suspension_and_no_sooner():
    numbers, suspended = itertools.count(), set()

    async def handler(request):
        time.sleep(0.005)
        suspended.add(bytes(request.body))
        await asyncio.Event().wait()

    def succeeds_by_a_sign(client, address):
        body, began = str(next(numbers)).encode(), time.monotonic()
        client.send(address, "note", body)
        has_suspended = body in suspended
        is_early = time.monotonic() - began < 0.9 * START_SECONDS
        assert has_suspended or not is_early
        return is_early

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"note": handler}) as server:
            with lanebreak.Endpoint("127.0.0.1:0") as client:
                await asyncio.to_thread(eventually, lambda: succeeds_by_a_sign(client, server.address))

    asyncio.run(main())


EXITS_UNCLOSED = """
import lanebreak, sys, threading, time
has_run = threading.Event()
def note(_):
    has_run.set()
    time.sleep(float(sys.argv[1]))
server = lanebreak.Endpoint("127.0.0.1:0", {"note": note})
print(server.address, flush=True)
has_run.wait()
"""


@pytest.mark.parametrize("handler_seconds", ["0", "60"])
def test_a_message_whose_handler_makes_the_interpreter_exit_succeeds(client, handler_seconds):
    command = [sys.executable, "-c", EXITS_UNCLOSED, handler_seconds]
    for _ in range(5):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            client.send(server.stdout.readline().strip(), "note", b"")
        assert server.returncode == 0
