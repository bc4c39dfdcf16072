"""A generator starts only while its client waits, and a stream that never started does not say that it did."""

import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import eventually

import lanebreak
from lanebreak import errors


def opened(client, pool, address, **terms):
    """A long call that its server has taken."""
    call = pool.submit(client.long_call, address, "note", **terms)
    eventually(lambda: 'lanebreak_inner_calls_total{outcome="ok"} 0' not in client.metrics())
    return call


def before_each_streams_thread(monkeypatch, act):
    start = threading.Thread.start
    monkeypatch.setattr(
        threading.Thread, "start", lambda self: (self.name == "lanebreak-stream" and act(), start(self))
    )


@pytest.fixture
def ran():
    return []


@pytest.fixture
def handlers(ran):
    return {"note": lanebreak.long_running(lambda request: ran.append(bytes(request.body)))}


def test_a_long_call_that_gets_no_thread_is_not_executed(client, handlers, ran, monkeypatch):
    def refuse():
        raise RuntimeError("can't start new thread")

    before_each_streams_thread(monkeypatch, refuse)
    with lanebreak.Endpoint("127.0.0.1:0", handlers) as server, pytest.raises(errors.Overloaded):
        client.long_call(server.address, "note")
    assert not ran


def test_a_long_call_whose_thread_begins_after_its_deadline_does_not_run(client, handlers, ran, monkeypatch):
    is_late = threading.Event()
    before_each_streams_thread(monkeypatch, is_late.wait)
    with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server:
        with pytest.raises(errors.CallError):
            client.long_call(server.address, "note", b"late", timeout=0.3)
        time.sleep(0.3)
        is_late.set()
        client.long_call(server.address, "note", b"next")
    assert ran == [b"next"]


def test_a_long_call_that_waits_when_its_server_is_forgotten_is_not_called_executed(client, handlers, ran):
    release = threading.Event()
    handlers |= {"hold": lambda _: release.wait() and b""}
    with ThreadPoolExecutor(20) as pool:
        for _ in range(10):
            server = lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1)
            client.send(server.address, "hold", b"")
            calls = [pool.submit(client.long_call, server.address, "note", timeout=0.5) for _ in range(20)]
            time.sleep(0.1)
            del server
            assert all(isinstance(it.exception(), errors.NotExecuted | errors.OutcomeUnknown) for it in calls)
    release.set()
    assert not ran


def test_closing_a_client_cancels_its_long_call_that_waits_for_a_thread(client, handlers, ran):
    release = threading.Event()
    handlers |= {"hold": lambda _: release.wait() and b""}
    with (
        lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server,
        ThreadPoolExecutor() as pool,
    ):
        client.send(server.address, "hold", b"")
        for _ in range(12):
            with lanebreak.Endpoint("127.0.0.1:0") as leaving:
                call = opened(leaving, pool, server.address)
            assert isinstance(call.exception(), errors.OutcomeUnknown)
        for _ in range(50):  # A host that stands still holds up these steps as it does the server.
            time.sleep(0.01)
        release.set()
        client.long_call(server.address, "note", b"next")
    assert ran == [b"next"]


PAUSED_SERVER = """
import lanebreak, sys, time
def until_paused(_):
    before = time.monotonic()
    while (now := time.monotonic()) < before + 2:
        before = now
        time.sleep(0.01)
handlers = {"hold": until_paused, "note": lanebreak.long_running(lambda _: print("ran"))}
with lanebreak.Endpoint("127.0.0.1:0", handlers | {"last": lambda _: b""}, handler_threads=1) as server:
    print(server.address, flush=True)
    sys.stdin.read()
"""


def test_a_server_that_wakes_from_a_pause_starts_no_long_call_that_was_given_up():
    def printed_after_a_pause(_):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with (
            subprocess.Popen([sys.executable, "-c", PAUSED_SERVER], **pipes) as server,
            lanebreak.Endpoint("127.0.0.1:0") as holder,
            lanebreak.Endpoint("127.0.0.1:0") as client,
        ):
            address = server.stdout.readline().strip()
            holder.send(address, "hold", b"")
            call = opened(client, pool, address)
            server.send_signal(signal.SIGSTOP)
            error = call.exception()
            time.sleep(1)
            server.send_signal(signal.SIGCONT)
            holder.call(address, "last")
            return type(error), server.communicate()[0]

    # Which of the server's threads wakes first is chance.
    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(printed_after_a_pause, range(6))) == {(errors.TimedOut, "")}


def test_a_new_generator_for_a_method_leaves_its_open_streams_alone(client):
    replaced = threading.Event()

    def old(_):
        yield b"first"
        replaced.wait()
        yield from [bytes(1_000_000)] * 8

    with lanebreak.Endpoint("127.0.0.1:0", {"watch": old}) as server:
        stream = client.stream(server.address, "watch")
        assert next(stream) == b"first"
        server.handle("watch", lanebreak.long_running(lambda _: b"new"))
        replaced.set()
        assert len(list(stream)) == 8
        assert client.long_call(server.address, "watch") == b"new"
