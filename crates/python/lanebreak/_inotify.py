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
# By their numbers in statfs(2): ext, XFS, Btrfs, ZFS, tmpfs, overlay, NFS, Lustre, GPFS, Ceph, SquashFS and EROFS.
_WITH_TRUE_TIMES = (
    "ef53 58465342 9123683e 2fc12fc1 1021994 794c7630 6969 bd00bd0 47504653 c36400 73717368 e0f5e1e2"
)


class Unwatched(Exception):
    """Says why a write could pass unseen."""


def open_instance() -> int:
    """Negative if the user has none to spare."""
    return int(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))


def add_watch(instance: int, path: Path, mask: int) -> int:
    """Of where the path leads, beside any earlier mask. Negative if it fails."""
    return int(_LIBC.inotify_add_watch(instance, bytes(path), mask | _MASK_ADD))


def follow(instance: int, file: Path, mask: int = WRITTEN) -> int:
    """A watch of a file's writes. It does without one only where the file's times are sure to show them."""
    if (
        (watch := add_watch(instance, file, mask)) < 0
        and os.access(file, os.R_OK)
        and not _has_true_times(file)
    ):
        raise Unwatched(f"no inotify instance or watch is to spare, and the times of {file} may be made up")
    return watch


def _has_true_times(file: Path) -> bool:
    status = (ctypes.c_ulong * 32)()
    return _LIBC.statfs(bytes(file), status) == 0 and f"{status[0]:x}" in _WITH_TRUE_TIMES.split()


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
