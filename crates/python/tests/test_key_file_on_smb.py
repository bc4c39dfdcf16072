"""How `lanebreak serve` reads a key file that `strace` makes it take for one on SMB."""

import os
import re
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import BINARY, own_address

SMB_MAGIC = (0xFE534D42).to_bytes(4, "little").hex()


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
def test_each_reading_asks_about_locks_so_that_its_close_is_not_put_off(tmp_path: Path) -> None:
    keys, trace = tmp_path / "keys", tmp_path / "trace"
    keys.write_bytes(subprocess.check_output([BINARY, "keygen"]))
    environment = {name: value for name, value in os.environ.items() if name != "LANEBREAK_KEY"}
    environment["LANEBREAK_KEY_FILE"] = str(keys)
    with ExitStack() as stack:

        def start(line: str) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(line.split(), stderr=subprocess.PIPE, env=environment)
            stack.callback(stack.enter_context(process).kill)
            return process

        server = start(f"{BINARY} serve {tmp_path} --listen {own_address()}")
        assert server.stderr and any(b"listening" in line for line in server.stderr)
        strace = start(
            f"strace -f -o {trace} -P {keys} -e inject=fstatfs:poke_exit=@arg2={SMB_MAGIC} -p {server.pid}"
        )
        if not (strace.stderr and b"attached" in strace.stderr.readline()):
            pytest.skip("this user may not trace the server")
        deadline = time.monotonic() + 30
        while len(readings := re.findall(r"openat\(.*?close\(", trace.read_text(), re.DOTALL)) < 2:
            assert time.monotonic() < deadline, "it does not read its key file"
            time.sleep(0.1)
        assert all("F_GETLK" in reading for reading in readings)
