"""The cache under the real LMCache, beside Redis. `scripts/check-lmcache` installs what it needs, and runs it.

It fails if a byte is wrong, a batch hangs, or a live server's key misses. Speeds are reported, and fail nothing.
"""

import argparse
import contextlib
import functools
import io
import json
import multiprocessing
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time

import numpy
import torch
from lmcache.cli.commands.bench.l2_adapter_bench import data
from lmcache.cli.main import main as lmcache_main
from lmcache.v1.distributed.key_codec import encode_storage_key
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.distributed.l2_adapters.config import parse_args_to_l2_adapters_config

import lanebreak.lmcache

COMMAND = "lmcache bench l2 --no-skip-verify --num-keys 8 --data-size-kb 8192 --rounds 5 --l2-adapter".split()
KEYS, SHARD_BYTES = 8, 8 << 20
LOADERS = 2
# The command takes longer than this to start from a shell. Meanwhile a virtual machine gives up the memory that the
# last run freed, which would otherwise flatter this one.
START_SECONDS = 3
# LMCache takes seconds to import, so its processes are forked from this one, which makes no endpoint of its own.
processes = multiprocessing.get_context("fork")


@contextlib.contextmanager
def running(command, **options):
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def caches(binary, count=1):
    """Gives the adapter's settings, and the servers' process ids."""
    command = [binary, "cache", "--listen", "127.0.0.1:0", "--memory", "4GiB"]
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(running(command, stderr=subprocess.PIPE)) for _ in range(count)]
        addresses = [server.stderr.readline().split()[-1] for server in servers]
        plugin = {"type": "native_plugin", "module_path": "lanebreak.lmcache", "class_name": "Connector"}
        plugin["adapter_params"] = {"servers": addresses, "tag": "bench"}
        yield plugin, [server.pid for server in servers]


@contextlib.contextmanager
def redis(*options):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", "", *options]
    with running(command, stdout=subprocess.PIPE) as server:
        next(line for line in server.stdout if "Ready to accept" in line)
        yield {"type": "resp", "host": "127.0.0.1", "port": port}, [server.pid]


def apart(function, *arguments):
    with processes.Pool(1) as pool:
        return pool.apply(function, arguments)


class Client:
    """One of LMCache's adapters, with buffers for `count` shards."""

    def __init__(self, settings, count=KEYS):
        config = parse_args_to_l2_adapters_config(argparse.Namespace(l2_adapter=[json.dumps(settings)]))
        self.adapter, self.keys = create_l2_adapter(config.adapters[0]), data.make_object_keys(count)
        self.memory = torch.empty(count * SHARD_BYTES, dtype=torch.uint8)
        self.shards = data.make_memory_objects(self.memory, count, SHARD_BYTES, 0)

    def store(self):
        task = self.adapter.submit_store_task(self.keys, self.shards)
        assert data.wait_eventfd(self.adapter.get_store_event_fd(), 10), "a store hung"
        return self.adapter.pop_completed_store_tasks()[task].is_successful()

    def look_up(self):
        task = self.adapter.submit_lookup_and_lock_task(self.keys, {})
        assert data.wait_eventfd(self.adapter.get_lookup_and_lock_event_fd(), 10), "a lookup hung"
        return self.adapter.query_lookup_and_lock_result(task).popcount()

    def load(self):
        task = self.adapter.submit_load_task(self.keys, self.shards)
        assert data.wait_eventfd(self.adapter.get_load_event_fd(), 10), "a load hung"
        hits = self.adapter.query_load_result(task)
        return [hits.test(index) for index in range(len(self.keys))]


def run_lmcache_bench(settings):
    """LMCache's own command, unmodified. Gives its mean MB/s for storing and for loading."""
    sys.argv = [*COMMAND, json.dumps(settings)]
    with contextlib.redirect_stdout(io.StringIO()) as output, contextlib.suppress(SystemExit):
        lmcache_main()
    assert "All 8 keys data verified OK" in output.getvalue(), output.getvalue()
    store, *_, load = re.findall(r"Throughput avg \(MB/s\):\s+([\d.]+)", output.getvalue())
    return float(store), float(load)


def keep_loading(settings, batches):
    client = Client(settings)
    while all(client.load()):
        with batches.get_lock():
            batches.value += 1


def time_lookups(settings, seconds):
    """The median and P99 in microseconds, of a lookup of eight keys a millisecond after the last."""
    client, times, until = Client(settings), [], time.perf_counter() + seconds
    while len(times) < 110 or time.perf_counter() < until:
        time.sleep(0.001)
        began = time.perf_counter()
        assert client.look_up() == KEYS
        times.append(time.perf_counter() - began)
    return numpy.percentile(times[10:], [50, 99]) * 1e6


def lookups_under_load(settings, seconds):
    """Gives the lookups' times, and the MB/s that the other clients loaded meanwhile."""
    batches = processes.Value("q")
    loaders = [
        processes.Process(target=keep_loading, args=(settings, batches), daemon=True) for _ in range(LOADERS)
    ]
    for loader in loaders:
        loader.start()
    while batches.value < 2 * LOADERS and all(loader.is_alive() for loader in loaders):
        time.sleep(0.01)
    began, before = time.perf_counter(), batches.value
    times = apart(time_lookups, settings, seconds)
    rate = (batches.value - before) * KEYS * SHARD_BYTES / 2**20 / (time.perf_counter() - began)
    assert all(loader.is_alive() for loader in loaders), "a load missed"
    for loader in loaders:
        loader.kill()
    return *times, rate


def compare(subjects, seconds):
    print(f"{'':22}{'store MB/s':>11}{'load MB/s':>11}   lookup us: idle P50, loaded P50, P99; others' MB/s")
    for name, subject in subjects.items():
        with subject() as (settings, _):
            time.sleep(START_SECONDS)
            store, load = apart(run_lmcache_bench, settings)
            idle, _ = apart(time_lookups, settings, 0)
            median, p99, rate = lookups_under_load(settings, seconds)
        print(
            f"{name:22}{store:11.0f}{load:11.0f}{idle:22.0f}{median:12.0f}{p99:7.0f}{rate:11.0f}", flush=True
        )


def load_through_a_kill(settings, victim):
    """Loads 24 shards over and over while the first server is killed. Gives each round's hits and seconds."""
    client, rounds = Client(settings, 3 * KEYS), []
    stored = client.memory.view(torch.int64).random_().view(len(client.keys), -1).clone()
    assert client.store() and all(client.load())
    threading.Timer(0.005, os.kill, [victim, 9]).start()
    while sum(not all(hits) for hits, _ in rounds) < 4:
        assert len(rounds) < 100, "the killed server held none of the keys"
        client.memory.zero_()
        began = time.perf_counter()
        rounds.append((client.load(), time.perf_counter() - began))
        loaded = client.memory.view(torch.int64).view(len(client.keys), -1)
        assert all(torch.equal(loaded[n], stored[n]) for n, hit in enumerate(rounds[-1][0]) if hit), (
            "wrong bytes"
        )
    servers = settings["adapter_params"]["servers"]
    server_of = lanebreak.lmcache.Connector(**settings["adapter_params"]).server_of
    for index, key in enumerate(client.keys):
        if server_of(encode_storage_key(key)) != servers[0]:
            assert all(hits[index] for hits, _ in rounds), "a live server's key missed"
    return [(sum(hits), seconds) for hits, seconds in rounds]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/lanebreak")
    parser.add_argument("--seconds", type=float, default=2, help="of lookups under load")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--one-redis", action="store_true", help="leave out Redis with I/O threads")
    arguments = parser.parse_args()
    subjects = {
        "Lanebreak": functools.partial(caches, arguments.binary),
        "Redis": redis,
        "Redis, 8 I/O threads": functools.partial(redis, "--io-threads", "8", "--io-threads-do-reads", "yes"),
    }
    if arguments.one_redis:
        subjects.popitem()
    for _ in range(arguments.runs):
        compare(subjects, arguments.seconds)
    with caches(arguments.binary, 3) as (settings, pids):
        rounds = apart(load_through_a_kill, settings, pids[0])
    print(
        "One of three killed:", "; ".join(f"{hits}/24 hits in {took * 1e3:.0f} ms" for hits, took in rounds)
    )


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile("w", buffering=1) as key_file:
        print(lanebreak.generate_key(), file=key_file)
        os.environ["LANEBREAK_KEY_FILE"] = key_file.name
        main()
