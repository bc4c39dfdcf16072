"""Runs `lanebreak cp -r`: a trainer that publishes checkpoints, hosts that pull them together, and a watcher of their disks."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from itertools import count
from pathlib import Path

from record import Entry, digest

from nodes import is_over, length, repeat_on_threads
from nodes.cp import fresh

BLOCK_BYTES = 1 << 20
RUNS = Path("served/runs")
KEPT_VERSIONS = 3


def digest_of_folder(folder):
    """Of every name and byte in it, or `None` if it is not there."""
    if not os.path.lexists(folder):
        return None
    found = []
    for parent, folders, files in os.walk(folder, followlinks=True):
        within = Path(parent).relative_to(folder)
        found += [(str(within / name), "") for name in folders]
        found += [(str(within / name), digest(Path(parent, name).read_bytes())) for name in files]
    return digest(ascii(sorted(found)).encode())


def write_folder(folder, files):
    """A name whose contents are `None` is an empty folder."""
    Path(folder).mkdir(parents=True, exist_ok=True)
    for name, data in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.mkdir() if data is None else path.write_bytes(data)
    return digest_of_folder(folder)


class Copy:
    """`lands` is where the copy appears. It is `owed` success, and may bring one of `versions`, or else a published one."""

    def __init__(self, source, to, lands=None, options=(), owed=True, inside=(), **fields):
        self.lands, self.said = Path(lands or to), ""
        self.entry = Entry(
            "copy", name=str(self.lands), before=digest_of_folder(self.lands), owed=owed, **fields
        )
        self.process = subprocess.Popen(
            [*inside, os.environ["AUDIT_COMMAND"], "cp", "-r", *options, "--", source, to],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=os.environ | {"LANEBREAK_LOG": "warn"},
        )

    def stop(self, number):
        self.entry.add(owed=False)
        self.process.send_signal(number)
        self.wait()

    def wait(self):
        self.said = self.process.communicate()[0].strip()
        ok = self.process.returncode == 0
        self.entry.end(ok=ok, said=self.said[-400:], wrong_pieces=self.said.count("does not have its hash"))
        self.entry.add(digest=digest_of_folder(self.lands))
        return ok


def spoil_drafts(parent):
    """Overwrites the start of each block of every draft there."""
    with suppress(FileNotFoundError):
        for path in Path(parent).glob(".lanebreak-draft-*/folder/*.safetensors"):
            with open(path, "r+b") as file:
                for offset in range(0, path.stat().st_size - 8, BLOCK_BYTES):
                    os.pwrite(file.fileno(), b"spoilt", offset)


def trainer(seed, address):
    """Pushes a version, of which some shards are new, and switches `latest` to it. Some pushes are killed and run again."""
    files, steps = {}, count()

    def publish(rng):
        step = next(steps)
        for shard in rng.sample(range(6), 4 if files else 6):
            files[f"model-{shard}.safetensors"] = fresh(rng, 7_000_000 + shard)
        files.update({f"extra/{nth}.json": fresh(rng, length(rng, 1, 50_000)) for nth in range(40)})
        version, name = write_folder("trainer", files), f"step-{step}"

        def push():
            return Copy(
                "trainer", f"{address}/runs/{name}", RUNS / name, versions=[version], needs=["source"]
            )

        Entry("version", digest=version).end()
        if rng.random() < 0.3:
            copy = push()
            time.sleep(rng.uniform(0, 0.6))
            copy.stop(signal.SIGKILL)
        while not push().wait():
            pass
        switch = Entry("switch", digest=version)
        os.symlink(name, RUNS / "next")
        os.replace(RUNS / "next", RUNS / "latest")
        switch.end()
        time.sleep(rng.uniform(0.3, 2))

    repeat_on_threads(seed, publish)


def each_latest():
    """Yields a number whenever `latest` has been switched, so that all pullers begin together."""
    seen = None
    for number in count():
        while not is_over() and (not (RUNS / "latest").exists() or os.readlink(RUNS / "latest") == seen):
            time.sleep(0.02)
        seen = os.readlink(RUNS / "latest")
        yield number


def puller(seed, address):
    """Some pulls are paused. Some are killed or cancelled, have their drafts spoilt, and are run again."""
    disk, rounds = Path("pulled", os.environ["AUDIT_NODE"]), each_latest()
    disk.mkdir(parents=True)

    def pull(rng):
        number, fate = next(rounds), rng.choice([None, None, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        to = disk / str(number)
        copy = Copy(f"{address}/runs/latest", to, needs=["source"])
        time.sleep(rng.uniform(0, 0.7))
        if fate == signal.SIGSTOP:
            copy.process.send_signal(fate)
            time.sleep(rng.choice([0.7, 3]))
            copy.process.send_signal(signal.SIGCONT)
        elif fate:
            copy.stop(fate)
            if to.exists():
                return
            if rng.random() < 0.5:
                spoil_drafts(disk)
            copy = Copy(f"{address}/runs/latest", to, needs=["source"])
        copy.wait()
        # One rename takes an old version out of the watcher's sight.
        with suppress(FileNotFoundError):
            shutil.rmtree((disk / str(number - KEPT_VERSIONS)).rename(f"gone-{os.getpid()}"))

    repeat_on_threads(seed, pull)


def liar(seed, address):
    """A puller whose disk spoils each piece that it has checked, so that it gives others wrong ones. Its copies are not judged."""
    rounds = each_latest()

    def pull(rng):
        os.mkdir("liar")
        command = [os.environ["AUDIT_COMMAND"], "cp", "-r", f"{address}/runs/latest", f"liar/{next(rounds)}"]
        with subprocess.Popen(command) as process:
            while process.poll() is None:
                spoil_drafts("liar")
                time.sleep(0.01)
        shutil.rmtree("liar")

    repeat_on_threads(seed, pull)


def watch(seed):
    """Reads each folder as soon as it has its name."""
    seen = set()

    def look(rng):
        for folder in {*Path().glob("pulled/*/[0-9]*"), *RUNS.glob("step-*")} - seen:
            seen.add(folder)
            with suppress(FileNotFoundError):
                found = digest_of_folder(folder)
                if folder.exists():
                    Entry("sight", name=str(folder), digest=found).end()
        time.sleep(0.005)

    repeat_on_threads(seed, look)
