"""Does the same work over TCP and over Lanebreak in one network. Lanebreak must do whatever TCP does."""

import dataclasses
import filecmp
import json
import os
import select
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import Network
from peer import PORT, Job

PEER = [sys.executable, str(Path(__file__).with_name("peer.py"))]
LANEBREAK = [sys.executable, "-m", "lanebreak"]
MB = 1_000_000
# The next ports after the two of the first endpoint.
FILES_PORT = PORT + 2
FILE_BYTES, FILE_SECONDS = 64 * MB, 40
HUNG_AFTER_SECONDS = 120

Event = Callable[[], object]
# Takes the transport's name, and returns its errors.
Work = Callable[[str], list[str]]


class Trial:
    def __init__(
        self, network: Network, host: str = "10.2.0.2", listen: str = "0.0.0.0", alias: bool = False
    ):
        """Starts the servers on `listen`, and callers with no settings that know them as `host`."""
        self.network, self.files = network, f"{host}:{FILES_PORT}"
        Path("served").mkdir()
        Path("served/file").write_bytes(os.urandom(FILE_BYTES))
        serve = ["serve", "served", "--listen", f"{listen}:{FILES_PORT}", *["--alias", self.files] * alias]
        network.server.spawn(*LANEBREAK, *serve, stderr=subprocess.STDOUT)
        network.server.spawn(*PEER, "serve", listen, *[f"{host}:{PORT}"] * alias)
        self.callers = {
            name: network.caller.spawn(*PEER, name, f"{host}:{PORT}") for name in ("tcp", "lanebreak")
        }

    def errors(self, transport: str, job: Job) -> list[str]:
        caller = self.callers[transport]
        print(json.dumps(dataclasses.asdict(job)), file=caller.stdin, flush=True)
        assert caller.stdout and select.select([caller.stdout], [], [], HUNG_AFTER_SECONDS)[0], (
            "a caller hung"
        )
        line = caller.stdout.readline()
        assert line, f"the caller over {transport} died"
        return list(json.loads(line))

    def calls(self, job: Job, event: Event | None = None) -> None:
        self.compare(str(job), lambda transport: self.errors(transport, job), event)

    def copy(self, push: bool, event: Event | None = None) -> None:
        def work(transport: str) -> list[str]:
            if transport == "tcp":
                return self.errors("tcp", Job(1, FILE_BYTES * push, FILE_BYTES * (not push), 0, FILE_SECONDS))
            made = Path("served/pushed" if push else "pulled")
            made.unlink(missing_ok=True)
            ends = ["served/file", f"{self.files}/pushed"] if push else [f"{self.files}/file", "pulled"]
            command = self.network.caller.command(*LANEBREAK, "cp", *ends)
            ran = subprocess.run(command, capture_output=True, text=True, timeout=FILE_SECONDS)
            assert ran.returncode or filecmp.cmp("served/file", made, shallow=False), "wrong bytes"
            return [f"exit status {ran.returncode}: {ran.stderr}"] if ran.returncode else []

        self.compare("a push" if push else "a pull", work, event)

    def compare(self, what: str, work: Work, event: Event | None) -> None:
        """One transport after the other, or both at once if an event is to strike them after a second."""
        with ThreadPoolExecutor(2 if event else 1) as pool:
            results = pool.map(work, ["tcp", "lanebreak"])
            if event:
                time.sleep(1)
                event()
            tcp, ours = results
        # TCP only explains a failure. Behind a policer it can miss the time by itself, where Lanebreak does not.
        assert not (ours and tcp), f"Lanebreak fails {what}: {ours}. So does the control, TCP: {tcp}"
        assert not ours, f"Lanebreak fails {what} where TCP works: {ours}"

    def everything(self) -> None:
        """Short and long calls each way, and files each way."""
        for job in [Job(200, 100, 100), Job(100, 4_000, 4_000), Job(3, 16 * MB, 0), Job(3, 0, 16 * MB)]:
            self.calls(job)
        self.copy(push=True)
        self.copy(push=False)

    def amid_calls(self, event: Event) -> None:
        self.calls(Job(1, MB, MB, seconds=4), event)
        self.everything()

    def after_one_lost_call(self) -> None:
        """For a change that breaks TCP's connection too."""
        for transport in self.callers:
            self.errors(transport, Job(1, 100, 100))
        self.everything()

    def refusal(self, job: Job) -> str:
        """Lanebreak's error, for a condition under which it cannot work."""
        errors = self.errors("lanebreak", job)
        assert errors, "it worked"
        return errors[0]
