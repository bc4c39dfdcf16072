"""Linux's inotify. It tells of this host's changes to files, even where no time does."""

import ctypes
import os
import struct
from collections.abc import Iterator
from pathlib import Path

MODIFY, ATTRIB, OPEN, MOVED_FROM, MOVED_TO, CREATE, DELETE = 0x2, 0x4, 0x20, 0x40, 0x80, 0x100, 0x200
MOVE_SELF, OVERFLOW, IS_FOLDER, _MASK_ADD = 0x800, 0x4000, 0x4000_0000, 0x2000_0000
WRITTEN = MODIFY | ATTRIB | MOVE_SELF
"""Each would set a true time of change."""

_EVENT, _READ_BYTES = struct.Struct("iIII"), 1 << 16
_LIBC = ctypes.CDLL(None)


def open_instance() -> int:
    """Negative if the user has none to spare."""
    return int(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))


def add_watch(instance: int, path: Path, mask: int) -> int:
    """Of where the path leads, beside any earlier mask. Negative if it fails."""
    return int(_LIBC.inotify_add_watch(instance, bytes(path), mask | _MASK_ADD))


def events(instance: int) -> Iterator[tuple[int, int, str]]:
    """The watch, mask and name of each that is waiting. Only a folder's entries have names."""
    while instance >= 0:
        try:
            waiting, at = os.read(instance, _READ_BYTES), 0
        except BlockingIOError:
            return
        while at < len(waiting):
            watch, mask, _, name_bytes = _EVENT.unpack_from(waiting, at)
            at += _EVENT.size + name_bytes
            yield watch, mask, os.fsdecode(waiting[at - name_bytes : at].rstrip(b"\0"))
