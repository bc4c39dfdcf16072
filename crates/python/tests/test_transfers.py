"""Transfers to and from memory and files, against Python and `lanebreak serve`."""

import asyncio
import contextlib
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
from conftest import BINARY
from support import can_resize, pattern

import lanebreak
from lanebreak import _transfer, errors

OBJECT = pattern(20_000_000)


@pytest.fixture
def store():
    return lanebreak.MemoryStore(100_000_000)


@pytest.fixture
def holder(store):
    with lanebreak.Endpoint("127.0.0.1:0") as endpoint:
        endpoint.serve_memory(store)
        yield endpoint.address


def test_an_object_goes_to_a_store_and_comes_back_with_progress(client, store, holder):
    seen, into = [], numpy.zeros(len(OBJECT) + 5, numpy.uint8)
    client.push(holder, "weights", OBJECT, progress=seen.append)
    assert seen[-1] == (len(OBJECT), len(OBJECT), 0)
    assert store.get("weights") == OBJECT == client.pull(holder, "weights")
    store.insert("reversed", OBJECT[::-1])
    assert client.pull_into(holder, "reversed", into) == len(OBJECT)
    assert into.tobytes() == OBJECT[::-1] + bytes(5)
    assert store.remove("weights") == OBJECT and store.get("weights") is None


def test_a_second_store_is_refused_and_the_first_stays(client, store, tmp_path):
    store.insert("weights", b"kept")
    with lanebreak.Endpoint("127.0.0.1:0") as server:
        server.serve_memory(store)
        for second in [
            lambda: server.serve_folder(tmp_path),
            lambda: server.serve_memory(lanebreak.MemoryStore(9)),
        ]:
            with pytest.raises(errors.SetupError, match="already"):
                second()
        assert client.pull(server.address, "weights") == b"kept"


def test_files_go_to_a_folder_and_come_back_under_asyncio(tmp_path):
    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as server, lanebreak.AsyncEndpoint() as client:
            server.serve_folder(tmp_path)
            await client.push(server.address, "first", OBJECT)
            await client.push_file(server.address, "second", tmp_path / "first")
            await client.pull_file(server.address, "second", tmp_path / "third", progress=seen.append)
            assert await client.pull(server.address, "third") == OBJECT

    seen = []
    asyncio.run(main())
    assert seen[-1].done_bytes == len(OBJECT)


def test_each_failure_has_its_own_exception(client, holder, tmp_path):
    with pytest.raises(errors.ObjectNotFound, match="absent"):
        client.pull(holder, "absent")
    with pytest.raises(errors.ObjectRefused, match="remove some objects"):
        client.push(holder, "huge", bytes(200_000_000))
    with pytest.raises(FileNotFoundError, match="nowhere"):
        client.push_file(holder, "name", tmp_path / "nowhere")
    with lanebreak.Endpoint(without_keys=True) as stranger, pytest.raises(errors.KeyMismatch):
        stranger.pull(holder, "name")


def test_a_cancelled_transfer_frees_its_buffer_and_shows_nothing(tmp_path, start_folder):
    def give_up(_):
        raise InterruptedError

    async def push_briefly():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", link_gbps=0.05) as client, asyncio.timeout(0.2):
            await client.push(server.address, "slow", source)

    server, source = start_folder(tmp_path), bytearray(OBJECT)
    with lanebreak.Endpoint("127.0.0.1:0", link_gbps=0.05) as client, pytest.raises(InterruptedError):
        client.push(server.address, "slow", source, progress=give_up)
    assert can_resize(source)
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(push_briefly())
    assert can_resize(source) and not (tmp_path / "slow").exists()


def test_a_push_fails_when_its_server_is_killed_and_then_sends_only_the_rest(client, tmp_path, start_folder):
    server, seen = start_folder(tmp_path), []
    with lanebreak.Endpoint("127.0.0.1:0", link_gbps=0.1) as slow, pytest.raises(errors.PeerSilent):
        slow.push(server.address, "model", OBJECT, progress=lambda now: now.done_bytes and server.kill())
    assert not (tmp_path / "model").exists()
    server.start()
    client.push(server.address, "model", OBJECT, progress=seen.append)
    assert seen[-1].resumed_bytes > 0 and (tmp_path / "model").read_bytes() == OBJECT


def test_a_pull_into_memory_can_outlast_its_servers_silence(client, tmp_path, start_folder):
    (tmp_path / "model").write_bytes(OBJECT)
    server = start_folder(tmp_path)
    server.send_signal(signal.SIGSTOP)
    threading.Timer(2.5, server.send_signal, [signal.SIGCONT]).start()
    assert client.pull(server.address, "model", resume_for=30) == OBJECT


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
def test_pushes_go_on_when_a_server_with_a_slow_disk_drains_and_is_back_at_once(start, tmp_path):
    slowly = "strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=150000"
    server, over = start(*slowly.split(), BINARY, "serve", tmp_path), threading.Event()
    silences, absences = [], []

    def push(name):
        while not over.is_set():
            began = time.monotonic()
            try:
                with lanebreak.Endpoint() as client:
                    client.push(server.address, name, b"bytes")
            except errors.PeerSilent:
                silences.append((began, time.monotonic()))

    with ThreadPoolExecutor(16) as threads:
        try:
            pushes = []
            for number in range(16):
                pushes.append(threads.submit(push, str(number)))
                time.sleep(0.02)
            for _ in range(4):
                went = time.monotonic()
                server.process.terminate()
                server.process.wait(10)
                server.process.stderr.close()
                server.start()
                absences.append((went, time.monotonic()))
                time.sleep(0.3)
        finally:
            over.set()
    assert [repr(push.exception()) for push in pushes if push.exception()] == []
    # Only a server that is back within 1.5 s is no error, and a crowded host may take longer.
    for began, ended in silences:
        assert any(back - went > 1.5 and went < ended and began < back for went, back in absences)


@pytest.mark.skipif(sys.version_info < (3, 11), reason="a cancellation cannot be deferred")
def test_a_push_is_cancelled_though_its_file_failed_after_it_had_asked_to_commit():
    class Push(contextlib.nullcontext):
        """Its commit was turned down, and it is reading its file again."""

        is_cancelled = False

        def __enter__(self):
            return self

        def submit(self, *_):
            return self.is_cancelled

        def cancel(self):
            self.is_cancelled = True
            return True

        def result(self):
            raise OSError("the disk has failed")

    async def main():
        task = asyncio.create_task(_transfer.Transfer(Push).finish())
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(main())
