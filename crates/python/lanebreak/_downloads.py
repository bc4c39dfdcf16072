"""Tells a download into a hub's cache from an edit, while an engine loads from it.

A download puts each file in its place once, and leaves it alone. Anything else may have been loaded, even if it was
undone. inotify tells of that, and so do a file's times when they are compared with those that it first had.
"""

import contextlib
import itertools
import os
import select
import threading
from collections import defaultdict
from pathlib import Path

from . import _inotify
from ._files import WEIGHTS, files_under, may_decide_the_kv, steps_to, was_put_there

_ARRIVED = _inotify.CREATE | _inotify.MOVED_TO
_OF_ENTRIES = _ARRIVED | _inotify.DELETE | _inotify.MOVED_FROM | _inotify.MODIFY
# The longest that another host's download goes unseen, and the least between two listings.
_POLL_SECONDS, _REST_SECONDS = 0.2, 0.01


class Downloads:
    """Follows a model's copies, which need not exist yet, until it is stopped. With no `commit`, it follows all."""

    def __init__(self, copies: list[Path], commit: str) -> None:
        self._copies, self._commit, self._instance = copies, commit, _inotify.open_instance()
        self.unwatched: _inotify.Unwatched | None = None
        self._first_seen: dict[Path, object] = {}
        # Of each file's folder and its blob's, with that file. A container's first write sets those of higher ones.
        self._folder_times: dict[Path, tuple[Path, tuple[int, int]]] = {}
        # How many had arrived before each did, and before each was first opened.
        self._arrived: dict[Path, int] = {}
        self._opened: dict[Path, int] = {}
        self._changed: set[Path] = set()
        # By watch: the folder whose entries it tells of, and the paths that are reached through its inode.
        self._folders: dict[int, Path] = {}
        self._reached: dict[int, set[Path]] = defaultdict(set)
        self._listed: dict[Path, int | None] = {}
        self._is_stopped = threading.Event()
        self._list()
        self._thread = threading.Thread(target=self._follow, name="lanebreak-downloads", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        if not self._is_stopped.is_set():
            self._is_stopped.set()
            self._thread.join()
            self._read_events()
            if self._instance >= 0:
                os.close(self._instance)

    def changed_in(self, commit: str) -> set[Path]:
        """Once it is stopped."""
        touched = {file for file, first in self._first_seen.items() if _times_of(file) != first}
        moved = {file for folder, (file, first) in self._folder_times.items() if _was_moved(folder, first)}
        changed = self._changed | touched | moved
        snapshots = [copy / "snapshots" / commit for copy in self._copies]
        return {path for path in changed if path in self._copies or any(map(path.is_relative_to, snapshots))}

    def opened_too_soon(self, loaded: list[Path]) -> set[Path]:
        """A loader has all its files before it opens any weights. One that came later was missing when it chose."""
        arrivals = defaultdict(list)
        for file in loaded:
            arrivals[file.name].append(self._arrived.get(file, -1))
        last, folders = max(map(min, arrivals.values()), default=-1), {file.parent for file in loaded}
        return {file for file, after in self._opened.items() if after <= last and file.parent in folders}

    def _follow(self) -> None:
        told = select.poll()
        if self._instance >= 0:
            told.register(self._instance, select.POLLIN)
        before = None
        while not self._is_stopped.wait(_REST_SECONDS):
            is_told = told.poll(_POLL_SECONDS * 1_000)
            self._read_events()
            has_changed = any(_modified_ns(folder) != listed for folder, listed in self._listed.items())
            # Until two listings agree: an entry that comes in the same tick as the last leaves its folder's time alone.
            if is_told or has_changed or self._listed != before:
                before = self._listed
                self._list()

    def _list(self) -> None:
        """Each folder is watched before it is listed, so that no entry is missed."""
        self._listed = {}
        for copy in self._copies:
            snapshots = copy / "snapshots" / self._commit
            for folder in [copy / "blobs", *snapshots.parents]:
                self._watch(folder, _inotify.MOVE_SELF, copy)
            with contextlib.suppress(OSError):
                for above, below in itertools.pairwise([*reversed(snapshots.parents), snapshots]):
                    if not below.is_dir():
                        self._listed[above] = _modified_ns(above)
                        _inotify.add_watch(self._instance, above, _ARRIVED)
                        # It may have come just before the watch.
                        below.stat()
                for file in files_under(snapshots, self._enter):
                    if file not in self._first_seen:
                        self._note(file)

    def _enter(self, folder: Path) -> None:
        self._listed[folder] = _modified_ns(folder)
        self._folders[self._watch(folder, _OF_ENTRIES | _inotify.MOVE_SELF, folder)] = folder

    def _note(self, file: Path) -> None:
        try:
            mask = _inotify.WRITTEN | (_inotify.OPEN if file.suffix in WEIGHTS else 0)
            self._reached[_inotify.follow(self._instance, file, mask)].add(file)
        except _inotify.Unwatched as why:
            self.unwatched = why
        blob = file.parent / file.readlink() if file.is_symlink() else file
        for step, times, _ in steps_to(file):
            self._watch(step, _inotify.MOVE_SELF, file)
            if step in (file.parent, blob.parent):
                self._folder_times.setdefault(step, (file, times))
        self._first_seen[file] = _times_of(file)

    def _watch(self, path: Path, mask: int, reached: Path) -> int:
        self._reached[watch := _inotify.add_watch(self._instance, path, mask)].add(reached)
        return watch

    def _read_events(self) -> None:
        for watch, mask, name in _inotify.events(self._instance):
            if mask & _inotify.OVERFLOW:
                self._changed.update(self._copies)
            elif mask & _inotify.OPEN:
                self._opened = dict.fromkeys(self._reached[watch], len(self._arrived)) | self._opened
            elif not name:
                self._changed.update(self._reached[watch] if mask & _inotify.WRITTEN else [])
            elif watch in self._folders:
                self._hear_of(self._folders[watch] / name, mask)

    def _hear_of(self, entry: Path, mask: int) -> None:
        if not may_decide_the_kv(entry, is_folder=bool(mask & _inotify.IS_FOLDER)):
            return
        if mask & _ARRIVED and entry not in self._arrived:
            self._arrived[entry] = len(self._arrived)
        else:
            self._changed.add(entry)


def _times_of(file: Path) -> object:
    """And those of the links on the way to it."""
    with contextlib.suppress(OSError):
        links = [times[0] for step, times, _ in steps_to(file) if step.is_symlink()]
        return (status := file.stat()).st_size, status.st_ctime_ns, links
    return None


def _was_moved(folder: Path, first: tuple[int, int]) -> bool:
    with contextlib.suppress(OSError):
        return was_put_there(next(steps_to(folder)), first)
    return True


def _modified_ns(folder: Path) -> int | None:
    with contextlib.suppress(OSError):
        return folder.stat().st_mtime_ns
    return None
