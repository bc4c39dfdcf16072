"""The LMCache connector, driven as LMCache's adapter drives it, against `lanebreak cache` processes."""

import ctypes
import itertools
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy
import pytest
from support import becomes_readable, can_resize, eventually, pattern, run_python

from lanebreak import Cache, errors
from lanebreak.lmcache import Connector

KEYS = [f"model@{number:08x}" for number in range(30)]


class Adapter:
    """One batch at a time. A hit with wrong bytes, or a batch that hangs, fails the test."""

    def __init__(self, servers, listed_by=list, **settings):
        self.connector = Connector(listed_by([server.address for server in servers]), timeout=1, **settings)

    def close(self):
        self.connector.close()

    def finish(self, number):
        while becomes_readable(self.connector.event_fd(), 10):
            for completed, ok, error, results in self.connector.drain_completions():
                assert completed == number
                self.error = error
                return ok, results
        pytest.fail("a batch hung")

    def exists(self, keys):
        ok, found = self.finish(self.connector.submit_batch_exists(keys))
        assert ok
        return found

    def store(self, keys, length):
        return self.finish(self.connector.submit_batch_set(keys, [pattern(length, key) for key in keys]))

    def load(self, keys, length):
        buffers = [(ctypes.c_ubyte * length)() for _ in keys]
        _, hits = self.finish(self.connector.submit_batch_get(keys, [memoryview(one) for one in buffers]))
        for key, buffer in itertools.compress(zip(keys, buffers, strict=True), hits):
            assert bytes(buffer) == pattern(length, key)
        return hits

    def survivors(self, keys, dead):
        return [self.connector.server_of(key) != dead.address for key in keys]


def resident_mib(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+) kB", status)[1]) / 1024


@pytest.fixture
def servers(start_cache):
    return [start_cache() for _ in range(3)]


@pytest.fixture
def adapter(servers):
    with closing(Adapter(servers)) as adapter:
        yield adapter


@pytest.mark.parametrize("length", [1, 100_000, 1 << 20])
def test_values_are_stored_found_loaded_and_deleted(adapter, length):
    half = [number < 15 for number in range(30)]
    assert adapter.store(KEYS[:15], length) == (True, [True] * 15)
    assert adapter.exists(KEYS) == adapter.load(KEYS, length) == half
    assert adapter.finish(adapter.connector.submit_batch_delete(KEYS)) == (True, half)
    assert adapter.exists(KEYS) == [False] * 30 and adapter.exists([]) == []


def test_batches_overlap_and_each_completes_once(adapter):
    numbers, completed = [adapter.connector.submit_batch_set([key], [bytes(50_000)]) for key in KEYS], []
    eventually(lambda: completed.extend(adapter.connector.drain_completions()) or len(completed) >= 30)
    assert sorted(completed) == [(number, True, "", [True]) for number in numbers]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_lost_server_gives_misses_for_its_own_keys_only_and_is_used_again_when_back(
    adapter, servers, fault
):
    adapter.store(KEYS, 200_000)
    servers[0].send_signal(fault)
    if fault == signal.SIGTERM:
        assert servers[0].process.wait(10) == 0
    survivors = adapter.survivors(KEYS, servers[0])
    assert adapter.load(KEYS, 200_000) == survivors != [True] * 30
    began = time.monotonic()
    assert adapter.exists(KEYS) == survivors
    assert time.monotonic() - began < 1, "it waited for the server again"
    assert adapter.store(KEYS, 200_000) == (False, survivors) and servers[0].address in adapter.error

    servers[0].kill()
    servers[0].start()
    eventually(lambda: adapter.exists(KEYS) == survivors and not adapter.error)
    assert adapter.store(KEYS, 200_000)[0] and all(adapter.load(KEYS, 200_000))


def test_servers_killed_under_load_give_misses_and_nothing_worse(servers):
    def work(seed):
        dice, misses = random.Random(seed), 0
        with closing(Adapter(servers, streams=2)) as adapter:
            while not over:
                keys, length = dice.sample(KEYS, 6), dice.choice([3_000, 1_000_000])
                keys = [f"{key}/{length}" for key in keys]
                adapter.store(keys, length)
                misses += adapter.load(keys, length).count(False)
                rounds[seed] += 1
            eventually(lambda: adapter.store(KEYS, 3_000)[0] and all(adapter.load(KEYS, 3_000)))
        return misses

    def let_every_worker_run():
        before = list(rounds)
        eventually(lambda: any(w.done() for w in workers) or all(map(lambda a, b: a > b + 1, rounds, before)))

    over, rounds = False, [0, 0, 0]
    with ThreadPoolExecutor(3) as threads:
        workers = [threads.submit(work, seed) for seed in range(3)]
        try:
            for server in servers[:2]:
                let_every_worker_run()
                server.kill()
                let_every_worker_run()
                server.start()
        finally:
            over = True
    assert sum(worker.result() for worker in workers) > 0


def test_a_batch_that_is_cut_off_has_let_go_of_its_buffers_when_it_completes(start_cache):
    server = start_cache()
    with closing(Adapter([server], link_gbps=0.1, streams=1)) as adapter:
        buffer = bytearray(10_000_000)
        number = adapter.connector.submit_batch_set(["key"], [buffer])
        becomes_readable(adapter.connector.event_fd(), 10)
        assert adapter.connector.drain_completions() == []
        server.kill()
        assert adapter.finish(number) == (False, [False]) and can_resize(buffer)
        adapter.connector.submit_batch_get(["key"], [buffer])
    assert can_resize(buffer)


@pytest.mark.parametrize("length", [1 << 20, 600_000])
def test_a_server_stays_near_its_memory_however_much_is_stored(start_cache, length):
    server, value = start_cache("32MiB"), bytes(length)
    with closing(Adapter([server], streams=1)) as adapter:
        for number in range(300):
            assert adapter.finish(adapter.connector.submit_batch_set([str(number)], [value]))[0]
        held = adapter.exists([str(number) for number in range(300)])
    assert held == sorted(held) and 30 << 20 < held.count(True) * length <= 32 << 20
    assert resident_mib(server) < 93


def test_mistakes_say_how_to_mend_them(servers, caplog):
    with pytest.raises(errors.SetupError, match="HOST:PORT"):
        Connector(["redis://cache:6379"])
    with pytest.raises(TypeError, match="a list"):
        Connector("127.0.0.1:7400")
    with closing(Adapter(servers, without_keys=True)) as stranger:
        with pytest.raises(ValueError, match="one buffer for each key"):
            stranger.connector.submit_batch_set(["a", "b"], [b"x"])
        assert stranger.exists(["key"]) == [False]
    assert "LANEBREAK_KEY_FILE" in caplog.text


def test_keys_that_have_no_order_are_refused(start_cache):
    """Buffers and results go with keys by their places."""
    server, keys = start_cache(), {"a", "b", "c"}
    with Cache([server.address]) as cache:
        for method in [cache.set, cache.get_into]:
            with pytest.raises(TypeError, match="Sequence"):
                method(keys, [bytearray(1) for _ in keys])
        for method in [cache.get, cache.exists, cache.delete]:
            with pytest.raises(TypeError, match="Sequence"):
                method(keys)
        assert cache.set(numpy.array(["a", "b"]), numpy.zeros((2, 8))) == [True, True]


def test_a_closed_cache_keeps_no_descriptors_and_gives_misses(start_cache):
    program = """
        import logging, os, sys, lanebreak, pytest
        logging.disable()
        before = len(os.listdir("/proc/self/fd"))
        with lanebreak.Cache([sys.argv[1]], timeout=2, streams=4) as cache:
            assert cache.set(["key"], [bytes(100_000)]) == [True]
        print(len(os.listdir("/proc/self/fd")) - before)
        room = bytearray(100_000)
        assert cache.get_into(["key"], [room]) == cache.set(["key"], [room]) == cache.exists(["key"]) == [False]
        assert (cache.get(["key"]), cache.delete(["key"]), cache.clear(), cache.stats()) == ([None], [False], False, {})
        room.clear()
        cache.close()
        pytest.raises(lanebreak.errors.Closed, cache.server_of, "key")
    """
    assert run_python(program, start_cache().address) == "0\n"


def test_an_engine_misses_what_one_with_another_data_type_has_stored(start_cache):
    """LMCache's key is of the model, rank, group and tokens, and its buffer is of plain bytes."""
    server, keys = start_cache(), ["model@00000000@0@c0ffee"]
    float16, bfloat16 = numpy.ones(8, numpy.float16).tobytes(), bytearray(16)
    with closing(Adapter([server])) as writer, closing(Adapter([server])) as reader:
        writer.finish(writer.connector.submit_batch_set(keys, [memoryview(float16)]))
        _, hits = reader.finish(reader.connector.submit_batch_get(keys, [memoryview(bfloat16)]))
    assert hits == [False]


def test_an_idle_server_claims_memory_ahead_and_gives_it_up_to_values(start_cache):
    server, value = start_cache("128MiB"), bytes(1 << 20)
    eventually(lambda: resident_mib(server) >= 128)
    with closing(Adapter([server], streams=1)) as adapter:
        for number in range(120):
            assert adapter.finish(adapter.connector.submit_batch_set([str(number)], [value]))[0]
    eventually(lambda: resident_mib(server) < 192)
