"""The readiness of `lanebreak serve` while `strace` holds up its syncs."""

import http.client
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from conftest import BINARY, own_address


def happens_within(seconds: float, has_happened: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + seconds
    while not has_happened():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
@pytest.mark.parametrize(
    ("option", "delay", "stays_ready"),
    [
        ("", "fsync:delay_enter=120s", False),
        ("-r", "fsync:delay_enter=120s", False),
        # Each step of its sync takes two of these, and all take 15 s.
        ("", "sync_file_range:delay_enter=250ms", True),
    ],
)
def test_a_server_is_not_ready_while_its_client_waits_for_a_sync_that_hangs(
    tmp_path: Path, option: str, delay: str, stays_ready: bool
) -> None:
    address, admin = own_address(), own_address()
    served, source, trace = (tmp_path / name for name in ["served", "source", "trace"])
    served.mkdir()
    source.mkdir()
    (source / "file").write_bytes(bytes((256 if stays_ready else 2) << 20))
    call = delay.partition(":")[0]

    def is_ready() -> bool:
        with closing(http.client.HTTPConnection(admin)) as connection:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200

    with ExitStack() as stack:

        def start(line: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(line.split(), stderr=subprocess.PIPE))
            stack.callback(process.kill)
            return process

        server = start(f"{BINARY} serve {served} --listen {address} --admin {admin}")
        assert server.stderr and any(b"listening" in line for line in server.stderr)
        strace = start(f"strace -f -o {trace} -e trace={call} -e inject={delay} -p {server.pid}")
        if not (strace.stderr and b"attached" in strace.stderr.readline()):
            pytest.skip("this user may not trace the server")
        push = start(f"{BINARY} cp {option} {source if option else source / 'file'} {address}/")
        assert happens_within(60, lambda: call in trace.read_text())
        time.sleep(3)
        assert not happens_within(10, lambda: is_ready() != stays_ready)
        push.kill()
        assert happens_within(30, lambda: is_ready() == stays_ready)
