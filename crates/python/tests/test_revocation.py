"""What a change of a server's key file does to work that is under way."""

import os
import signal
import subprocess
import sys
import textwrap
import threading
import time
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import BINARY
from support import eventually
from test_roles import keys  # noqa: F401

import lanebreak
from lanebreak import errors

# ruff: noqa: F811


def rewrite(text):
    path = os.environ["LANEBREAK_KEY_FILE"]
    with open(f"{path}.new", "w", newline="") as new:
        new.write(text)
    os.replace(f"{path}.new", path)


def ticks(_):
    while True:
        yield b"tick"
        time.sleep(0.01)


def test_a_removed_keys_stream_ends_at_both_ends_and_another_roles_goes_on(keys):
    ended = []

    def watch(request):
        try:
            yield from ticks(request)
        finally:
            ended.append(request.role)

    with (
        lanebreak.Endpoint("127.0.0.1:0", {"watch": watch}) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
    ):
        removed, kept = (client.stream(server.address, "watch", timeout=30) for client in [reader, writer])
        assert next(removed) == next(kept) == b"tick"
        rewrite(keys["writer"])
        eventually(lambda: ended == ["reader"])
        with pytest.raises(errors.OutcomeUnknown):
            list(removed)
        assert all(next(kept) == b"tick" for _ in range(400))
        kept.close()


def test_a_removed_keys_queued_request_does_not_run(keys):
    release, ran = threading.Event(), []
    handlers = {"hold": lambda _: release.wait() and b"", "note": lambda request: ran.append(request.role)}
    with (
        lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
        ThreadPoolExecutor() as pool,
    ):
        writer.send(server.address, "hold", b"")
        for make in [reader.call, reader.send]:
            pool.submit(make, server.address, "note", b"")
        try:
            eventually(lambda: "lanebreak_waiting_requests 2" in server.metrics())
            server.set_keys(keys["writer"])
            time.sleep(0.1)
        finally:
            release.set()
        writer.call(server.address, "note")
        assert ran == ["writer"]


def test_a_removed_key_can_neither_use_a_cache_nor_pull(keys, start, tmp_path):
    (folder := tmp_path / "served").mkdir()
    (folder / "weights").write_bytes(b"weights")
    served, servers = (
        start(BINARY, "serve", folder).address,
        [start(BINARY, "cache", "--memory", "16MiB").address],
    )
    with (
        lanebreak.Cache(servers, timeout=2, key=keys["reader"]) as cache,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
    ):
        assert cache.set(["page"], [b"value"]) == [True] and reader.pull(served, "weights") == b"weights"
        rewrite(keys["writer"])
        eventually(lambda: cache.get(["page"]) == [None])
        time.sleep(1)
        with pytest.raises(lanebreak.Error):
            reader.pull(served, "weights")
        rewrite(keys["writer"] + keys["reader"])
        eventually(lambda: cache.get(["page"]) == [b"value"])


def test_a_file_of_the_first_release_opens_whole_and_its_keys_have_only_everybodys_rights(keys):
    first, second = lanebreak.generate_key(), lanebreak.generate_key()
    rewrite(f"# Since May\r\n\r\n  {first.upper()}\t\r\n  # {lanebreak.generate_key()}\n{second}\n{first}")
    handlers = dict.fromkeys(["get", "clear"], lambda request: repr(request.role).encode())
    with lanebreak.Endpoint("127.0.0.1:0", handlers, allow={"*": ["get"], "writer": ["*"]}) as server:
        assert server.metrics().count("lanebreak_key_info{") == 2
        for key in [first, second]:
            with lanebreak.Endpoint("127.0.0.1:0", key=key) as client:
                assert client.call(server.address, "get") == b"None"
                calls = [(server.address, "clear", bytes(size), b"own metadata") for size in [0, 1_000_000]]
                assert [type(result) for result in client.step(calls)] == [errors.Forbidden] * 2


def test_a_removed_keys_long_call_that_waits_for_a_thread_never_starts(keys):
    release, ran = threading.Event(), []
    note = lanebreak.long_running(lambda request: ran.append(request.role))
    handlers = {"hold": lambda _: release.wait() and b"", "note": note}
    with (
        lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
        ThreadPoolExecutor() as pool,
    ):
        writer.send(server.address, "hold", b"")
        try:
            pool.submit(reader.long_call, server.address, "note", b"")
            eventually(lambda: 'lanebreak_inner_calls_total{outcome="ok"} 0' not in reader.metrics())
            server.set_keys(keys["writer"])
            for _ in range(70):  # A host that stands still holds up these steps as it does the server.
                time.sleep(0.01)
        finally:
            release.set()
        writer.long_call(server.address, "note")
        assert ran == ["writer"]


PAUSED_SERVER = """
    import sys, lanebreak
    ran = []
    with lanebreak.Endpoint("127.0.0.1:0", {"note": lambda request: ran.append(request.role)}) as server:
        print(server.address, flush=True)
        sys.stdin.read()
    print(*ran)
"""


def test_a_server_that_wakes_from_a_pause_runs_no_call_of_a_key_that_was_removed_meanwhile(keys):
    command = [sys.executable, "-c", textwrap.dedent(PAUSED_SERVER)]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
        ThreadPoolExecutor() as pool,
    ):
        address = server.stdout.readline().strip()
        for client in [reader, writer]:
            client.connect(address)
        server.send_signal(signal.SIGSTOP)
        try:
            rewrite(keys["writer"])
            time.sleep(1.1)
            removed, kept = (pool.submit(client.call, address, "note") for client in [reader, writer])
            time.sleep(0.05)
        finally:
            server.send_signal(signal.SIGCONT)
        kept.result()
        assert isinstance(removed.exception(), errors.CallError)
        assert server.communicate()[0] == "writer\n"


BUSY_SERVER = """
import lanebreak, os, sys, time
note = lambda request: print(request.role)
def until_rewritten(_):
    while open(os.environ["LANEBREAK_KEY_FILE"]).read() == first:
        time.sleep(0.01)
first = open(os.environ["LANEBREAK_KEY_FILE"]).read()
handlers = {"hold": until_rewritten, "call": note, "long_call": lanebreak.long_running(note)}
with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server:
    print(server.address, flush=True)
    sys.stdin.read()
"""


@pytest.mark.parametrize("way", ["call", "long_call"])
def test_a_request_that_waited_through_a_pause_does_not_start_if_its_key_was_removed_meanwhile(keys, way):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        subprocess.Popen([sys.executable, "-c", BUSY_SERVER], **pipes) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
        ThreadPoolExecutor() as pool,
    ):
        address = server.stdout.readline().strip()
        writer.send(address, "hold", b"")
        call = pool.submit(getattr(reader, way), address, way)
        time.sleep(0.05)
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        rewrite(keys["writer"])
        time.sleep(1.2)
        server.send_signal(signal.SIGCONT)
        assert isinstance(call.exception(), errors.CallError)
        assert server.communicate()[0] == ""


def test_a_server_that_was_paused_amid_a_reading_runs_no_call_of_a_key_removed_meanwhile(keys):
    command, path = [sys.executable, "-c", textwrap.dedent(PAUSED_SERVER)], os.environ["LANEBREAK_KEY_FILE"]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["reader"]) as reader,
        lanebreak.Endpoint("127.0.0.1:0", key=keys["writer"]) as writer,
    ):
        address = server.stdout.readline().strip()

        def is_served(client):
            return not isinstance(client.step([(address, "note", b"")])[0], errors.CallError)

        os.mkfifo(f"{path}.pipe")
        os.replace(f"{path}.pipe", path)
        # This returns once the server is reading, and that lasts until the pipe is closed.
        with open(path, "w") as reading:
            print(*keys.values(), sep="", end="", file=reading, flush=True)
            server.send_signal(signal.SIGSTOP)
            try:
                os.waitpid(server.pid, os.WUNTRACED)
                rewrite(keys["writer"])
                time.sleep(1.1)
                # The call waits in the server's socket.
                served = futures.ThreadPoolExecutor(1).submit(is_served, reader)
                time.sleep(0.05)
            finally:
                server.send_signal(signal.SIGCONT)
        was_served = served.result()
        eventually(lambda: not is_served(reader))
        assert is_served(writer)
        server.communicate()
    assert not was_served
