"""Copies of files that have a writer, and copies that replace a private file."""

import mmap
import os
import shutil
import stat
import time
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from record import Entry, check, digest

from nodes import repeat_on_threads
from nodes.cp import Copy, fresh, look, own_file, pull, push

SIZE = 6_000_000
_rounds = count()


def push_file(peer, name, source, data):
    """It may fail. If it does not, then `data` is the only whole version that the file ever had for it."""
    entry = Entry("push", name=name, needs=[peer[0]], digest=digest(data), forbidden=True)
    return Copy(entry, [source, f"{peer[1]}/{name}"])


def half_written(peer, folder, name, rng):
    source, data = own_file("half"), fresh(rng, SIZE)
    with open(source, "wb", buffering=0) as writer:
        writer.write(data[: SIZE // 2])
        ok = push_file(peer, name, source, data).wait()
    check("writer", "a push of a file that is open for writing succeeds", False, ok)
    look(name, Path(folder, name))


def changed_and_changed_back(peer, folder, name, rng):
    """Through a map whose descriptor is closed. The writer comes before the push, or in the middle of it."""
    source, data, other = own_file("mapped"), fresh(rng, SIZE), fresh(rng, SIZE)
    source.write_bytes(data)
    copy = push_file(peer, name, source, data)
    time.sleep(rng.choice([0, rng.uniform(0, 0.2)]))
    with open(source, "r+b") as writer, mmap.mmap(writer.fileno(), SIZE) as mapped:
        writer.close()
        for _ in range(10):
            mapped[::4096] = bytes(other[::4096])
            time.sleep(0.02)
            mapped[::4096] = bytes(data[::4096])
    copy.wait()
    look(name, Path(folder, name))


def widest_mode(folder, copy):
    """Every right that any file with contents has had under that folder, while the copy ran and after it."""
    widest, is_last = 0, False
    while not is_last:
        is_last = copy.process.poll() is not None
        for parent, _, names in os.walk(folder):
            for name in names:
                with suppress(FileNotFoundError):
                    found = os.stat(Path(parent, name))
                    widest |= stat.S_IMODE(found.st_mode) if found.st_size else 0
        time.sleep(0.003)
    copy.wait()
    return widest


def private(peer, folder, name, rng):
    served, mine = Path(folder, name), own_file("private") / "weights"
    if not push(*peer, name, fresh(rng, 1000)).wait():
        return
    mode = rng.choice([0o600, 0o640])
    mine.parent.mkdir()
    mine.write_bytes(b"old")
    for path, copy in (
        (served, partial(push, *peer, name, fresh(rng, SIZE))),
        (mine, partial(pull, *peer, name, to=mine)),
    ):
        path.chmod(mode)
        check("private", f"rights beyond {mode:o} beside {path}", 0, widest_mode(path.parent, copy()) & ~mode)
        check("private", f"the mode of {path}", mode, stat.S_IMODE(path.stat().st_mode))
    shutil.rmtree(mine.parent)


def main(seed, server, folder):
    def in_a_new_folder(case, rng):
        name = f"round{next(_rounds)}/weights"
        case(server, folder, name, rng)
        shutil.rmtree(Path(folder, name).parent, ignore_errors=True)

    cases = half_written, changed_and_changed_back, private
    repeat_on_threads(seed, *[partial(in_a_new_folder, case) for case in cases])
