"""Status codes, metadata, warnings, and following a key file."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from support import eventually, run_python
from test_connector import Adapter

import lanebreak
from lanebreak import errors

TRACEPARENT = b"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"


def test_metadata_reaches_the_handler_only_where_it_is_given(client, either_peer):
    call = (either_peer.address, "metadata", b"")
    assert client.call(*call, metadata=TRACEPARENT) == TRACEPARENT
    assert client.step([call] * 2, metadata=TRACEPARENT) == [TRACEPARENT] * 2
    assert client.call(*call) == b""
    assert client.call(either_peer.address, "echo", b"body", metadata=TRACEPARENT) == b"body"


def test_only_a_status_has_a_code(client, either_peer):
    refused, failed = client.step(
        [(either_peer.address, name, b"") for name in ["refuse", "fail"]], metadata=b"no"
    )
    assert (type(refused), refused.code, refused.message) == (errors.HandlerFailed, 404, "no")
    assert (failed.code, failed.message) == (0, "KeyError: 'no such shard'")
    with pytest.raises(ValueError):
        lanebreak.Status(65_536)


def test_the_librarys_warnings_reach_logging(monkeypatch):
    monkeypatch.delenv("LANEBREAK_LOG")
    run_python("""
        import logging.handlers, os, queue, lanebreak
        records = queue.Queue()
        logging.getLogger("lanebreak").addHandler(logging.handlers.QueueHandler(records))
        with lanebreak.Endpoint("127.0.0.1:0") as endpoint:
            os.remove(os.environ["LANEBREAK_KEY_FILE"])
            while not records.get().getMessage().startswith("keeping the old keys: cannot use the key file"):
                pass
            endpoint.connect(endpoint.address)
    """)


def test_a_forked_childs_first_warning_reaches_logging(monkeypatch):
    monkeypatch.delenv("LANEBREAK_LOG")
    program = """
        import logging.handlers, os, queue, time, lanebreak
        records = queue.SimpleQueue()
        logging.getLogger("lanebreak").addHandler(logging.handlers.QueueHandler(records))
        lanebreak.Endpoint("127.0.0.1:0").close()
        time.sleep(0.1)  # The thread that logs warnings goes to sleep.
        if os.fork() == 0:
            with lanebreak.Endpoint("127.0.0.1:0"):
                time.sleep(0.1)  # So does the child's.
                os.remove(os.environ["LANEBREAK_KEY_FILE"])
                while not records.get(timeout=20).getMessage().startswith("keeping the old keys"):
                    pass
            os._exit(0)
        print(os.wait()[1])
    """
    assert run_python(program) == "0\n"


def test_the_cache_and_its_clients_follow_a_rotation_with_no_miss(start_cache):
    path, server = Path(os.environ["LANEBREAK_KEY_FILE"]), start_cache()
    old, new, rotated = path.read_text(), lanebreak.generate_key(), []

    def use(cache, adapter):
        while not rotated:
            assert cache.set(["one"], [b"value"]) == [True] and cache.get(["one"]) == [b"value"]
            assert adapter.store(["two"], 100_000)[0] and adapter.load(["two"], 100_000) == [True]
            time.sleep(0.005)

    def refuses_old_key():
        with lanebreak.Endpoint("127.0.0.1:0", key=old) as stale:
            return isinstance(stale.step([(server.address, "lanebreak.ping", b"")])[0], errors.KeyMismatch)

    with (
        lanebreak.Cache([server.address], timeout=2, key_file=path) as cache,
        closing(Adapter([server])) as adapter,
        ThreadPoolExecutor(1) as thread,
    ):
        using = thread.submit(use, cache, adapter)
        try:
            for keys in [(old, new), (new, old)]:
                path.write_text("\n".join(keys))
                time.sleep(3)
            path.write_text(new)
            eventually(refuses_old_key)
        finally:
            rotated.append(True)
        using.result()
        assert cache.get(["one"]) == [b"value"] and adapter.load(["two"], 100_000) == [True]
