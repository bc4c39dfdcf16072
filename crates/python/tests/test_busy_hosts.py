"""A call that has lent a buffer does not wait for a bulk thread to get a core."""

import ctypes
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from support import eventually, pattern

import lanebreak

# Its handler is C's `sleep`, so its number is for how many seconds a thread is held up: over forty.
HOLDING_SIGNAL = signal.SIGRTMIN + 10


def bulk_threads(*fields):
    """Those fields of each one's status, by its id."""
    found = {}
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            status = dict(re.findall(r"(\w+):\s+(\S+)", (thread / "status").read_text()))
            if status["Name"] == "lb-bulk":
                found[int(thread.name)] = [status[field] for field in fields]
    return found


def are_bulk_threads_asleep():
    before = bulk_threads("State", "voluntary_ctxt_switches")
    time.sleep(0.1)
    after = bulk_threads("State", "voluntary_ctxt_switches")
    return before and before == after and all(state == "S" for state, _ in after.values())


def are_bulk_threads_held():
    return all(int(mask, 16) >> (HOLDING_SIGNAL - 1) & 1 for (mask,) in bulk_threads("SigBlk").values())


def hold_up_bulk_threads():
    """In their sleep, as a busy host does to a thread that is to wake."""
    libc = ctypes.CDLL(None)
    libc.signal(HOLDING_SIGNAL, libc.sleep)
    eventually(are_bulk_threads_asleep)
    for thread in bulk_threads():
        assert libc.tgkill(os.getpid(), thread, HOLDING_SIGNAL) == 0
    eventually(are_bulk_threads_held)


def release_bulk_threads():
    """Any signal that is handled ends a `sleep`."""
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGUSR1, libc.getpid)
    for thread in bulk_threads():
        assert libc.tgkill(os.getpid(), thread, signal.SIGUSR1) == 0


def in_own_process(function, *arguments):
    """Which ends without waiting for its threads."""
    program = f"import os, test_busy_hosts as it; it.{function.__name__}(*{arguments}); os._exit(0)"
    assert (
        subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parent, timeout=30).returncode == 0
    )


def call_without_bulk_threads(peer, lent):
    global endpoint
    endpoint, buffer = lanebreak.Endpoint("127.0.0.1:0"), bytearray(2_000_000)
    endpoint.connect(peer)
    hold_up_bulk_threads()
    with pytest.raises(lanebreak.CallError):
        match lent:
            case "response":
                endpoint.call_into(peer, "pattern", b"200000", buffer, timeout=0.2)
            case "request":
                endpoint.call(peer, "echo", buffer, timeout=0.2)
            case "request with metadata":
                endpoint.call(peer, "echo", buffer, timeout=0.2, metadata=b"any")
            case "request that never leaves":
                endpoint.call("127.0.0.1:9", "echo", buffer, timeout=0.2)
    buffer.clear()
    assert are_bulk_threads_held()


@pytest.mark.parametrize(
    "lent", ["response", "request", "request with metadata", "request that never leaves"]
)
def test_a_call_ends_while_the_bulk_threads_wait_for_a_core(peer, lent):
    in_own_process(call_without_bulk_threads, peer.address, lent)


def end_other_calls_without_bulk_threads(peer):
    global endpoint
    endpoint, buffer = lanebreak.Endpoint("127.0.0.1:0"), bytearray(200_000)
    endpoint.connect(peer)
    hold_up_bulk_threads()
    with ThreadPoolExecutor(1) as thread:
        patient = thread.submit(endpoint.call_into, peer, "pattern", b"200000", buffer)
        # So many that each bulk thread has its orders carried out.
        endpoint.step_into([(peer, "pattern", b"20000", bytearray(20_000)) for _ in range(64)], timeout=0.2)
        release_bulk_threads()
        assert patient.result() == len(buffer) and buffer == pattern(len(buffer))


def test_a_response_is_whole_though_another_thread_took_the_order_to_receive_it(peer):
    in_own_process(end_other_calls_without_bulk_threads, peer.address)


def use_the_cache_without_bulk_threads(server):
    global cache
    cache, buffer = lanebreak.Cache([server], timeout=2), bytearray(200_000)
    assert cache.set(["key"], [buffer]) == [True]
    hold_up_bulk_threads()
    assert cache.get_into(["key"], [buffer]) == [False]
    buffer.clear()
    assert are_bulk_threads_held()


def test_a_batch_of_the_cache_ends_while_the_bulk_threads_wait_for_a_core(start_cache):
    in_own_process(use_the_cache_without_bulk_threads, start_cache().address)


def time_slices_ns(threads):
    found = []
    for thread in threads:
        with suppress(OSError):
            found += re.findall(r"se\.slice\s+:\s+(\d+)", Path(f"/proc/self/task/{thread}/sched").read_text())
    return list(map(int, found))


def test_a_bulk_thread_that_has_a_lent_buffer_does_not_ask_to_run_last(client, peer):
    """It can lose its core in the middle of a write, and must then be waited for."""
    client.call(peer.address, "pattern", b"200000")
    # The watchdog always asks for the short slice.
    if 100_000 not in time_slices_ns(it.name for it in Path("/proc/self/task").iterdir()):
        pytest.skip("this kernel does not show or grant a thread's time slice")
    client.call_into(peer.address, "pattern", b"200000", bytearray(200_000))
    eventually(lambda: 100_000 in time_slices_ns(bulk_threads()))
