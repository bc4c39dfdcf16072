"""Talks to the hosts that `build` has made."""

import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
BUILT = ROOT / "target/languages"
GO_VARIANTS = ["go-into", "lbgrpc", "grpc"]
COMMANDS: dict[str, list[str | Path]] = {
    "rust": [BUILT / "host-rust"],
    "python": [sys.executable, HERE / "host.py"],
    "c": [BUILT / "host-c"],
    **{kind: [BUILT / "host-go"] for kind in ["go", *GO_VARIANTS]},
}


class Host:
    def __init__(self, language: str, address: str, wrapper: Sequence[str] = ()) -> None:
        command = [*wrapper, *COMMANDS[language], address, *([language] if language in GO_VARIANTS else [])]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.hear() == "ready"

    def tell(self, line: str) -> None:
        print(line, file=self.process.stdin, flush=True)

    def hear(self) -> str:
        assert self.process.stdout
        return str(self.process.stdout.readline()).strip()

    def ask(self, line: str) -> str:
        self.tell(line)
        return self.hear()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def __enter__(self) -> "Host":
        return self

    def __exit__(self, *_: object) -> None:
        """A sanitizer that has found anything changes the exit status."""
        was_killed = self.process.returncode is not None
        with self.process:
            try:
                self.process.communicate(timeout=30)
            finally:
                self.process.kill()
        assert was_killed or self.process.returncode == 0


def use_new_key(folder: Path) -> None:
    (folder / "cluster.key").touch(0o600)
    (folder / "cluster.key").write_text(f"tester {os.urandom(32).hex()}\n")
    os.environ["LANEBREAK_KEY_FILE"] = str(folder / "cluster.key")
