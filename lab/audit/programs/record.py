"""The record: what every node began, and how it ended. Nodes write it, and the rules read it.

Each process appends lines of JSON to a file of its own, with no buffer, so that `kill -9` loses nothing. Lines with one `id` are
one entry. `begin` is read before the action and `end` after it, from the one monotonic clock that all nodes share.
"""

import functools
import itertools
import json
import math
import os
import random
import zlib
from collections import defaultdict
from pathlib import Path
from time import monotonic as now

POOL_BYTES = 64_000_000
_serials = itertools.count()


@functools.cache
def _file(pid):
    return os.open(Path(os.environ["AUDIT_RECORD"], f"{pid}.jsonl"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)


class Entry:
    """Something that a node has begun."""

    def __init__(self, kind, **fields):
        self.id = f"{os.getpid()}.{next(_serials)}"
        self.add(**dict(kind=kind, node=os.environ["AUDIT_NODE"], begin=now()) | fields)

    def add(self, **fields):
        os.write(_file(os.getpid()), json.dumps(dict(id=self.id, **fields)).encode() + b"\n")

    def end(self, **fields):
        self.add(end=now(), **fields)


def note(kind, **fields):
    Entry(kind, **fields).end()


def check(subject, what, expected, found):
    """For a case whose right result the node can say in advance."""
    note("check", subject=subject, what=what, expected=expected, found=found)


def within(subject, what, low, found, high):
    """For a figure whose limits the node can say in advance."""
    note("figure", text=f"{what}: {found:.2f}")
    check(subject, f"that {what}, {found:.2f}, lie from {low} to {high}", True, low <= found <= high)


@functools.cache
def _pool():
    return memoryview(Path(os.environ["AUDIT_POOL"]).read_bytes())


def content(name, length):
    """Bytes that differ all along from those of any other name, so that a mix of two has the digest of neither."""
    start = random.Random(name).randrange(POOL_BYTES - length)
    return _pool()[start : start + length]


def digest(data):
    return None if data is None else f"{len(data)}:{zlib.crc32(data):08x}"


def digest_of_file(path):
    try:
        return digest(Path(path).read_bytes())
    except FileNotFoundError:
        return None


class Item(dict):
    """An entry as it is read. A field that was never written is `None`, and one that never ended ends at infinity."""

    __getattr__, __setattr__ = dict.get, dict.__setitem__


class Record:
    def __init__(self, lines):
        entries, self._kinds = defaultdict(lambda: Item(end=math.inf)), defaultdict(list)
        for line in lines:
            entries[line["id"]].update(line)
        for entry in sorted(entries.values(), key=lambda it: it.begin):
            self._kinds[entry.kind].append(entry)

    @classmethod
    def read(cls, folder):
        # What follows a file's last newline was being written when its process was killed.
        return cls(
            json.loads(line) for path in folder.glob("*.jsonl") for line in path.read_text().split("\n")[:-1]
        )

    def of(self, *kinds):
        return [entry for kind in kinds for entry in self._kinds.get(kind, ())]

    def by(self, field, *kinds):
        groups = defaultdict(list)
        for entry in self.of(*kinds):
            groups[entry[field]].append(entry)
        return groups

    def add(self, entry):
        self._kinds[entry.kind].append(entry)

    def counts(self):
        return {kind: len(entries) for kind, entries in self._kinds.items()}
