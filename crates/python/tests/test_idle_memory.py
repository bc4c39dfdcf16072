"""What a process keeps once it is idle."""

import subprocess
import sys

import pytest

WIDE_STEP = """
import socket, time, lanebreak
def megabytes():
    return int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]) // 1000
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.1", 0))
with lanebreak.Endpoint(without_keys=True) as endpoint:
    before = megabytes()
    endpoint.step([("%s:%d" % silent.getsockname(), "any", bytes(8_000))] * 25_000)
    time.sleep(12)
    print(megabytes() - before)
"""


@pytest.mark.xfail(reason="bug-the-memory-of-short-messages-stays", raises=MemoryError, strict=True)
def test_the_memory_of_a_wide_step_of_short_requests_goes_back():
    kept = int(subprocess.check_output([sys.executable, "-c", WIDE_STEP], timeout=120))
    assert kept < 300
    if kept > 20:
        raise MemoryError(kept)
