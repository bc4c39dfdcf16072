"""The `lanebreak` command that the wheel brings."""

import re
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest
from support import pattern

import lanebreak

SCRIPT = [str(Path(sys.executable).with_name("lanebreak"))]
MODULE = [sys.executable, "-m", "lanebreak"]


@pytest.mark.parametrize("command", [SCRIPT, MODULE], ids=["script", "module"])
def test_it_has_the_packages_version_no_lab_and_its_own_exit_codes(command):
    def run(*arguments):
        done = subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=60)
        return done.returncode, done.stdout + done.stderr

    assert run("--version") == (0, f"lanebreak {lanebreak.__version__}\n")
    assert re.fullmatch(r"[0-9a-f]{64}\n", run("keygen")[1])
    code, said = run("lab")
    assert code == 2 and "unrecognized subcommand 'lab'" in said and "Usage: lanebreak" in said
    code, said = run("ping", "nonsense")
    assert code == 1 and "give HOST:PORT" in said


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_its_cache_reports_what_it_does_and_drains_on_a_signal(stop):
    command = [*SCRIPT, "cache", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0", "--memory", "1MB"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            url, address = (server.stderr.readline().split()[-1] for _ in range(2))
            with lanebreak.Cache([address], timeout=2) as cache:
                for key, value in [("old", pattern(600_000)), ("new", [b"head", pattern(600_000)])]:
                    assert cache.set([key], [value]) == [True]
                assert cache.get(["old", "new", "never"]) == [None, b"head" + pattern(600_000), None]
                stats = cache.stats()[address]
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
                page = response.read().decode()
        finally:
            server.send_signal(stop)
        assert "Traceback" not in server.stderr.read() and server.wait() == 0
    expected = {"hits": 1, "misses": 2, "evictions": 1, "loaded_bytes": 600_004, "stored_bytes": 1_200_004}
    for name, value in expected.items():
        assert stats[name] == value and f"\nlanebreak_cache_{name}_total {value}\n" in page
    assert "\nlanebreak_cache_keys 1\n" in page
