"""Runs `lanebreak cp`, and records each run as a push or a pull. `servers` has each server's address by its node's name."""

import os
import re
import signal
import subprocess
import threading
import time
from functools import partial
from itertools import count
from pathlib import Path

from record import Entry, content, digest, digest_of_file

from nodes import length, repeat_on_threads

UNITS = {"B": 1, "kB": 1e3, "MB": 1e6}
_sources = count()


def own_file(purpose):
    return Path(f"{purpose}-{os.getpid()}-{threading.get_ident()}")


class Copy:
    def __init__(self, entry, words, pulled=None):
        self.entry, self.pulled, self.signalled = entry, pulled, False
        # The rules judge how soon a silent server is noticed, so a copy does not wait for it to come back.
        command = [os.environ["AUDIT_COMMAND"], "cp", "--wait=0", *map(str, words)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def signal(self, number):
        self.entry.add(interrupted=number.name)
        self.process.send_signal(number)

    def wait(self):
        said = self.process.communicate()[0].strip()
        resumed = re.search(r"another ([\d.]+) (\w+) had arrived", said)
        ok = self.process.returncode == 0
        self.entry.end(
            ok=ok, error=None if ok else said, resumed=float(resumed[1]) * UNITS[resumed[2]] if resumed else 0
        )
        if self.pulled:
            self.entry.add(digest=digest_of_file(self.pulled), absent=not ok and "no object" in said)
        return ok


def push(server, address, name, data, *options, **fields):
    # A file of its own, since a copy that is stopped has not finished with the one before.
    source = own_file(f"source{next(_sources)}")
    source.write_bytes(data)
    copy = Copy(
        Entry("push", name=name, needs=[server], digest=digest(data), **fields),
        [*options, source, f"{address}/{name}"],
    )
    threading.Thread(target=lambda: (copy.process.wait(), source.unlink(missing_ok=True))).start()
    return copy


def pull(server, address, name, *options, to=None, **fields):
    to = to or own_file("copy")
    entry = Entry("pull", name=name, needs=[server], before=digest_of_file(to), **fields)
    return Copy(entry, [*options, f"{address}/{name}", to], to)


def fresh(rng, size):
    return content(str(rng.random()), size)


def look(name, path, **fields):
    """Reads an object on its server's own disk."""
    entry = Entry("look", name=name, **fields)
    entry.end(digest=digest_of_file(path))


def main(seed, servers, names, most_bytes=12_000_000, rest=0.2, signals=True):
    """Pushes and pulls: rivals on `names`, and on a name that is each thread's own. Some copies are killed or cancelled."""

    def copy(own_name, rng):
        peer, name = rng.choice(list(servers.items())), rng.choice([*names, own_name])
        # Versions of one length have to be told apart by more than that.
        size = rng.choice([0, most_bytes // 2, most_bytes // 2, length(rng, 1, most_bytes), most_bytes])
        copy = push(*peer, name, fresh(rng, size)) if rng.random() < 0.6 else pull(*peer, name)
        if signals and name != own_name and rng.random() < 0.25:
            time.sleep(rng.uniform(0, 0.2))
            copy.signal(rng.choice([signal.SIGKILL, signal.SIGTERM]))
        copy.wait()
        time.sleep(rng.uniform(0, rest))

    repeat_on_threads(seed, *[partial(copy, f"{os.environ['AUDIT_NODE']}/{number}") for number in range(2)])


def watch(seed, folder, names):
    def look_at_one(rng):
        name = rng.choice(names)
        look(name, Path(folder, name))
        time.sleep(0.03)

    repeat_on_threads(seed, look_at_one)
