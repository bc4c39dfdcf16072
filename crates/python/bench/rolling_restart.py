"""Restarts each of many caches in turn, and checks after each that no other has lost a value.

    unshare -nm sh -c 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && python rolling_restart.py 640'

`lanebreak` must be on the path. Each server has about a dozen threads.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import lanebreak

KEYS_A_SERVER = 4
CHECKED_EACH_TIME = 40
IMMUTABLE = "lanebreak/immutable/"


def start(name: str) -> subprocess.Popen[bytes]:
    command = ["lanebreak", "cache", "--listen", name, "--memory", "1MiB", "--lane-threads", "1"]
    server = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert server.stdout and b"listening" in server.stdout.readline()
    server.stdout.close()
    return server


def store(cache: lanebreak.Cache, keys: list[str]) -> None:
    deadline = time.monotonic() + 30
    while keys:
        assert time.monotonic() < deadline, f"{len(keys)} keys could not be stored"
        stored = cache.set(keys, [key.encode() for key in keys])
        keys = [key for key, is_stored in zip(keys, stored, strict=True) if not is_stored]


def count_misses(cache: lanebreak.Cache, keys: list[str]) -> int:
    return sum(value != key.encode() for key, value in zip(keys, cache.get(keys), strict=True))


def roll(names: list[str], servers: dict[str, subprocess.Popen[bytes]]) -> int:
    keys = [f"{kind}{number}" for number in range(KEYS_A_SERVER * len(names)) for kind in ["", IMMUTABLE]]
    with lanebreak.Cache(lanebreak.Service(names), timeout=1.9) as cache:
        owners = {key: cache.server_of(key) for key in keys}
        store(cache, keys)
        began, computed, misses, slowest = time.monotonic(), time.process_time(), 0, 0.0
        for name in names:
            servers[name].kill()
            servers[name].wait()
            servers[name] = start(name)
            restarted_at = time.monotonic()
            store(cache, [key for key in keys if owners[key] == name])
            slowest = max(slowest, time.monotonic() - restarted_at)
            misses += count_misses(cache, random.sample(keys, min(CHECKED_EACH_TIME, len(keys))))
        lost = count_misses(cache, keys)
    print(
        f"{len(names)} restarts in {time.monotonic() - began:.0f} s, "
        f"of which the client computed for {time.process_time() - computed:.0f} s. "
        f"The slowest refill took {slowest:.2f} s. "
        f"{misses} loads missed on the way, and {lost} of {len(keys)} at the end"
    )
    return misses + lost


def main() -> None:
    names = [f"127.1.{number // 200}.{number % 200 + 1}:7400" for number in range(int(sys.argv[1]))]
    servers: dict[str, subprocess.Popen[bytes]] = {}
    with tempfile.TemporaryDirectory() as folder:
        key_file = Path(folder, "key")
        key_file.touch(0o600)
        key_file.write_text(lanebreak.generate_key())
        os.environ["LANEBREAK_KEY_FILE"] = str(key_file)
        try:
            for name in names:
                servers[name] = start(name)
            sys.exit(roll(names, servers) > 0)
        finally:
            for server in servers.values():
                server.kill()


if __name__ == "__main__":
    main()
