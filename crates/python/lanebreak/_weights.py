"""What tells apart the weights that one name has stood for, on two hosts or at two times.

An engine shows its connector where its weights came from, and only after it has loaded them. So files speak for the
weights only if they have not changed since the engine's process began, and are those that `_plugins` saw before the
loading. Weights that cannot be identified equal no others, unless the user vouches for them with a `weights_tag`.
"""

import contextlib
import functools
import hashlib
import json
import os
import re
import secrets
import select
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, Any, TypeAlias

from . import _inotify
from ._downloads import Downloads
from ._files import WEIGHTS, Step, files_under, steps_to, was_put_there
from ._loaders import files_loaded, is_needless
from ._log import log

Stamp: TypeAlias = tuple[tuple[str, int, int, int], ...]
"""Each file's name, inode, length and time of change. Unlike its time of modification, no program can set that."""

# Any other makes the weights up, or has them from another process or from a copy of its own.
_FORMATS_THAT_READ_THE_FILES = """auto bitsandbytes fastsafetensors flash_rl gguf hf instanttensor layered mistral pt
runai_streamer runai_streamer_sharded safetensors sharded_state""".split()
_MOUNTS = "/proc/self/mountinfo"
_COMMIT = re.compile("[0-9a-f]{40}")
_BLOB = re.compile("[0-9a-f]{40}|[0-9a-f]{64}")
_FILES_AT_ONCE, _READ_BYTES = 8, 1 << 20
_BETWEEN_GLANCES_SECONDS = 0.01


class Unidentified(Exception):
    """Says why. An `OSError` means the same: the weights may have been loaded before the disk failed."""


class BeforeLoading:
    """What this process saw of each source of weights before it loaded them. That needs no clock, and shows a mount."""

    def __init__(self) -> None:
        self.is_seen = False
        self._states: dict[tuple[str, str | None], object] = {}
        self._ways: dict[Path, dict[Path, tuple[int, int]]] = {}
        self._downloads: dict[tuple[str, str | None], Downloads] = {}
        # Of the files that may be loading now.
        self._glances: dict[tuple[str, str | None], tuple[Callable[[], object], object]] = {}
        self._inotifies: dict[tuple[str, str | None], int] = {}
        self._follower: threading.Thread | None = None

    def look_at(self, source: str, revision: str | None = None, download_dir: str | None = None) -> None:
        path, key = Path(source).expanduser(), (source, revision)
        self.stop_following(source, revision)
        self._states.pop(key, None)
        self._downloads.pop(key, None)
        glance = functools.partial(_glance_at, path.absolute())
        with contextlib.suppress(Unidentified, OSError):
            if os.path.exists(path):
                # If its files cannot be listed, no later ones are the same.
                self._states[key] = None
                files = stamp(path)
                try:
                    if (inotify := _inotify_of(path, files)) >= 0:
                        self._inotifies[key] = inotify
                except _inotify.Unwatched as why:
                    self._states[key] = why
                    return
                self._ways[path] = {step: times for step, times, _ in _steps_to_files(path, files)}
                self._states[key] = _without_inodes(files), digest(path, files)
            else:
                # The engine may yet download files, so only the mounts and the files that it has must stay.
                glance = functools.partial(_mounts_at, copies := _copies_of(source, download_dir))
                found = ""
                # One that is yet to be downloaded has no state.
                with contextlib.suppress(Unidentified, OSError):
                    self._states[key] = found = commit(source, revision, download_dir)
                if copies:
                    self._downloads[key] = Downloads(copies, found)
        with contextlib.suppress(OSError):
            if not (self._follower and self._follower.is_alive()):
                self._follower = threading.Thread(
                    target=self._follow, args=[open(_MOUNTS, "rb")], name="lanebreak-mounts", daemon=True
                )
                self._follower.start()
            self._glances[key] = glance, glance()

    def _follow(self, mounts: IO[bytes]) -> None:
        """A mount that comes and goes leaves no trace, so this looks again whenever the kernel tells of any."""
        changes = select.poll()
        changes.register(mounts, select.POLLPRI)
        while changes.poll():
            for key, (glance, before) in self._glances.copy().items():
                if glance() != before:
                    self._states[key] = None
            time.sleep(_BETWEEN_GLANCES_SECONDS)

    def stop_following(self, source: str, revision: str | None) -> None:
        self._glances.pop(key := (source, revision), None)
        if (inotify := self._inotifies.pop(key, None)) is not None:
            if any(mask & _inotify.WRITTEN for _, mask, _ in _inotify.events(inotify)):
                self._states[key] = None
            os.close(inotify)
        if key in self._downloads:
            self._downloads[key].stop()

    def check(self, source: str, revision: str | None, state: object) -> None:
        self.stop_following(source, revision)
        if isinstance(before := self._states.get((source, revision), state), _inotify.Unwatched):
            raise Unidentified(before)
        if before != state:
            raise Unidentified("they have changed since the engine began to load them")

    def check_way(self, path: Path, files: Stamp) -> None:
        """A link that was turned, and then back, leaves the files as they were."""
        if before := self._ways.get(path):
            for step in _steps_to_files(path, files):
                if was_put_there(step, before.get(step[0], ())):
                    raise Unidentified(f"{step[0]} has changed since the engine began to load them")

    def check_downloads(self, source: str, revision: str | None, commit: str, loaded: list[Path]) -> None:
        """An edit in a hub's cache that is undone leaves the file as the hub has it."""
        if downloads := self._downloads.get((source, revision)):
            if downloads.unwatched:
                raise Unidentified(downloads.unwatched)
            if changed := downloads.changed_in(commit):
                raise Unidentified(f"{min(changed)} has changed since the engine began to load them")
            if opened := downloads.opened_too_soon(loaded):
                raise Unidentified(f"{min(opened)} was read before all the files had come")

    def doubt(self, allowed_plugins: str) -> str | None:
        if self.is_seen:
            return None
        return f"the plugin 'lanebreak' did not see them before they were loaded (check {allowed_plugins})"


BEFORE_LOADING = BeforeLoading()


def identify(
    source: str,
    tag: str | None,
    *,
    revision: str | None = None,
    load_format: str = "auto",
    in_vllm: bool = False,
    download_dir: str | None = None,
    doubt: str | None = None,
    have_changed: Callable[[], bool] = lambda: False,
) -> str:
    """Of the weights that this process has loaded from a file, a folder or a hub, unless there is a `doubt`."""
    path, found = Path(source).expanduser(), ""
    try:
        if load_format not in _FORMATS_THAT_READ_THE_FILES:
            raise Unidentified(f"they were loaded as {load_format}")
        had_changed = have_changed()
        if os.path.exists(path):
            found = digest(path, hashed := stamp(path))
            for files in [hashed, stamp(path)]:
                BEFORE_LOADING.check(source, revision, (_without_inodes(files), found))
            BEFORE_LOADING.check_way(path, hashed)
            _check_unchanged_since_the_start(path)
        else:
            found = at = commit(source, revision, download_dir)
            listed = _listed_in(snapshots := snapshots_of(source, at, download_dir))
            blobs = {snapshot: _blobs_of(snapshot, listed) for snapshot in snapshots}
            edits = {snapshot: _edited_among(files) for snapshot, files in blobs.items()}
            BEFORE_LOADING.check(source, revision, at)
            found += _digest_of_edits(edits)
            found += _digest_of_loaded(blobs, loaded := files_loaded(blobs, load_format, in_vllm))
            BEFORE_LOADING.check_downloads(source, revision, at, loaded)
            for snapshot, edited in edits.items():
                _check_copy(snapshot, edited, listed)
                _check_code(snapshot)
        # Hashing can take minutes, in which a mount may come or go.
        if had_changed or have_changed():
            raise Unidentified("their files have changed since the engine began to start")
        if doubt:
            raise Unidentified(doubt)
    except (Unidentified, OSError) as why:
        BEFORE_LOADING.stop_following(source, revision)
        if not tag:
            warn(source, str(why))
            return f"unidentified-{secrets.token_hex(8)}"
    return f"{found} tagged {tag}" if tag else found


@functools.lru_cache
def warn(source: str, why: str) -> None:
    advice = 'If you know which engines have the same, give those one "weights_tag"'
    log.warning("the KV of %s is not shared, since its weights are unknown: %s. %s", source, why, advice)


def stamp(path: Path) -> Stamp:
    """Of a file, or of those in and under a folder that may decide the KV."""
    files = list(files_under(path)) if path.is_dir() else [path]
    if path.is_dir() and not any(file.suffix in WEIGHTS for file in files):
        raise Unidentified("the folder has none")
    found = [(str(file.relative_to(path)), file.stat()) for file in files]
    return tuple((name, status.st_ino, status.st_size, status.st_ctime_ns) for name, status in found)


def digest(path: Path, files: Stamp) -> str:
    """Every byte is read, since one weight can change the KV."""
    names = [name for name, *_ in files]
    with ThreadPoolExecutor(_FILES_AT_ONCE) as readers:
        digests = list(readers.map(_digest_of_file, [path / name for name in names]))
    return hashlib.sha256(repr([names, digests]).encode()).hexdigest()[:16]


def commit(name: str, revision: str | None = None, download_dir: str | None = None) -> str:
    """Which a hub's branch stood for when this process loaded it, by what the hub's library has kept on this host."""
    if _COMMIT.fullmatch(revision := getattr(revision, "resolved", revision) or "main"):
        return revision
    commits = set()
    for copy in _copies_of(name, download_dir):
        if os.path.isfile(branch := copy / "refs" / revision):
            commits.add(branch.read_text().strip())
            if branch.stat().st_ctime_ns >= _process_start_ns():
                commits.update(os.listdir(copy / "snapshots"))
    if len(commits) != 1:
        raise Unidentified("its branch has moved" if commits else "they are in no folder of this host")
    return commits.pop()


def watch(kind: type, method: str, notice: Callable[..., None]) -> None:
    """Has `notice` hear of each call of an engine's method, first. No engine tells a connector of new weights."""
    original = getattr(kind, method)

    @functools.wraps(original)
    def watched(self: object, /, *arguments: Any, **keywords: Any) -> Any:
        notice(*arguments, **keywords)
        return original(self, *arguments, **keywords)

    setattr(kind, method, watched)


def _copies_of(name: str, download_dir: str | None) -> list[Path]:
    # What is kept under the same name is then not what was loaded.
    if any(
        os.getenv(f"{engine}_USE_MODELSCOPE", "").lower() in ("1", "true") for engine in ["VLLM", "SGLANG"]
    ):
        return []
    caches = [download_dir, getattr(sys.modules.get("huggingface_hub.constants"), "HF_HUB_CACHE", None)]
    folder = "--".join(["models", *name.split("/")])
    return [Path(os.path.expanduser(cache), folder).absolute() for cache in caches if cache]


def snapshots_of(name: str, commit: str, download_dir: str | None = None) -> list[Path]:
    folders = [copy / "snapshots" / commit for copy in _copies_of(name, download_dir)]
    return list(filter(os.path.isdir, folders))


def check_since_its_download(snapshot: Path) -> None:
    listed = _listed_in([snapshot])
    _check_copy(snapshot, _edited_among(_blobs_of(snapshot, listed)), listed)


def _blobs_of(snapshot: Path, listed: dict[str, str]) -> dict[Path, str]:
    """The hash that each file should have. Empty if the commit lacks it, or with neither links nor a list."""
    # A blob may be a link in its turn, to a file that is named by another hash.
    files = {file: file.readlink().name if file.is_symlink() else "" for file in files_under(snapshot)}
    if not listed:
        return files
    hubs = {snapshot / name: blob for name, blob in listed.items()}
    return {file: (hubs[file] or linked) if file in hubs else "" for file, linked in files.items()}


def _listed_in(snapshots: list[Path]) -> dict[str, str]:
    """The library's list of the commit's files, if it has kept one, with each hash that the hub has told."""
    for snapshot in snapshots:
        with contextlib.suppress(OSError, ValueError, LookupError, TypeError, AttributeError):
            listed = json.loads((snapshot.parents[1] / f"trees/{snapshot.name}.json").read_bytes())["files"]
            blobs = {name: entry.get("lfs_sha256") or entry["blob_id"] for name, entry in listed.items()}
            return {name: blob if _BLOB.fullmatch(blob) else "" for name, blob in blobs.items()}
    return {}


def _edited_among(files: dict[Path, str]) -> list[Path]:
    with ThreadPoolExecutor(_FILES_AT_ONCE) as readers:
        are_so = readers.map(_is_as_downloaded, files, files.values())
        return [file for file, is_so in zip(files, are_so, strict=True) if not is_so]


def _digest_of_edits(edits: dict[Path, list[Path]]) -> str:
    """By snapshot, since an engine loads some files from one and some from the other."""
    digests = [
        [(str(file.relative_to(snapshot)), _digest_of_file(file)) for file in edited]
        for snapshot, edited in edits.items()
    ]
    return f" edited {hashlib.sha256(repr(digests).encode()).hexdigest()[:16]}" if any(digests) else ""


def _digest_of_loaded(blobs: dict[Path, dict[Path, str]], loaded: list[Path]) -> str:
    """A file that was removed, or a link that was turned, shows only beside another host's."""
    named = {
        (str(file.relative_to(snapshot)), files[file])
        for snapshot, files in blobs.items()
        for file in files.keys() & loaded
        if not is_needless(file)
    }
    return f" files {hashlib.sha256(repr(sorted(named)).encode()).hexdigest()[:16]}" if named else ""


def _is_as_downloaded(file: Path, name: str) -> bool:
    """The hub names a blob by its SHA-256, or as Git would."""
    git_head = b"blob %d\0" % file.stat().st_size
    if _COMMIT.fullmatch(name):
        return _digest_of_file(file, hashlib.sha1(git_head, usedforsecurity=False)).hex() == name
    hashes = [hashlib.sha256(), hashlib.sha256(git_head)] if _BLOB.fullmatch(name) else []
    return any(_digest_of_file(file, begun).hex() == name for begun in hashes)


def _check_copy(snapshot: Path, edited: list[Path], listed: dict[str, str]) -> None:
    for file in files_under(snapshot):
        # A blob may be a link to the store that all models share.
        blob = file.parent / file.readlink() if file.is_symlink() else file
        written, linked = max(blob.stat().st_ctime_ns, blob.lstat().st_ctime_ns), file.lstat().st_ctime_ns
        # A download makes its link last.
        if max(written, linked) >= _process_start_ns() and (file in edited or written > linked):
            raise Unidentified(f"{file} has changed since the engine began to start")
    # A file that is removed leaves its blob, and so does each that has taken a link's place.
    blobs = {blob.name for blob in snapshot.parents[1].glob("blobs/*") if _BLOB.fullmatch(blob.name)}
    files = [file for file in snapshot.parent.rglob("*") if not file.is_dir()]
    links = [file.readlink().name for file in files if file.is_symlink()]
    left = blobs.difference(links)
    gone = {blob for name, blob in listed.items() if not os.path.lexists(snapshot / name)}
    if left & gone or len(left) > len(files) - len(links):
        raise Unidentified(
            f"a file is gone from {snapshot.parent}, and has left the blob {min(left & gone or left)}"
        )


def _check_code(snapshot: Path) -> None:
    """Transformers runs a copy of a model's own code, which it makes once for each commit."""
    modules = getattr(sys.modules.get("transformers.utils"), "HF_MODULES_CACHE", None)
    for folder in Path(modules).glob(f"transformers_modules/*/*/{snapshot.name}") if modules else []:
        for copy in folder.rglob("*.py"):
            original = snapshot / copy.relative_to(folder)
            if (
                copy.name != "__init__.py"
                and original.is_file()
                and copy.read_bytes() != original.read_bytes()
            ):
                raise Unidentified(f"{copy} differs from {original}")


def _without_inodes(files: Stamp) -> object:
    """FUSE may number them anew."""
    return [(name, size, changed_ns) for name, _, size, changed_ns in files]


def _inotify_of(path: Path, files: Stamp) -> int:
    """Negative if the user has none to spare."""
    inotify = _inotify.open_instance()
    try:
        for name, *_ in files:
            _inotify.follow(inotify, path / name)
    except _inotify.Unwatched:
        if inotify >= 0:
            os.close(inotify)
        raise
    return inotify


def _glance_at(path: Path) -> object:
    """It reads none of the files."""
    with contextlib.suppress(Unidentified, OSError):
        files = stamp(path)
        return _without_inodes(files), _mounts_at([path / name for name, *_ in files])
    return None


def _mounts_at(paths: list[Path]) -> object:
    """Where they lead, and what is mounted above or under that. An automounter may change a mount's numbers."""
    with contextlib.suppress(OSError):
        places = {Path(os.path.realpath(path)) for path in paths}
        above, mounts = {folder for place in places for folder in place.parents}, []
        for line in Path(_MOUNTS).read_bytes().split(b"\n")[:-1]:
            root, escaped = line.split(b" ")[3:5]
            point = Path(os.fsdecode(re.sub(rb"\\(\d{3})", lambda code: bytes([int(code[1], 8)]), escaped)))
            if point in above or places.intersection([point, *point.parents]):
                mounts.append((point, root))
        return places, sorted(mounts)
    return None


def _digest_of_file(path: Path, begun: "hashlib._Hash | None" = None) -> bytes:
    digest = begun or hashlib.sha256()
    # What this process may not read, it has not loaded either.
    with contextlib.suppress(PermissionError), open(path, "rb") as file:
        while part := file.read(_READ_BYTES):
            digest.update(part)
    return digest.digest()


def _check_unchanged_since_the_start(path: Path) -> None:
    start_ns, files = _process_start_ns(), [path / name for name, *_ in stamp(path)]
    # A folder's time tells of files that are gone.
    for each in {path, *files, *(file.parent for file in files if file != path)}:
        was_rerouted = any(
            may_be and min(times) >= start_ns for _, times, may_be in steps_to(each.absolute())
        )
        if each.stat().st_ctime_ns >= start_ns or was_rerouted:
            raise Unidentified(f"{each} has changed since the engine began to start")


def _steps_to_files(path: Path, files: Stamp) -> Iterator[Step]:
    for name, *_ in files:
        yield from steps_to((path / name).absolute())


def _process_start_ns() -> int:
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    boot_ns = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    return boot_ns + ticks * 1_000_000_000 // os.sysconf("SC_CLK_TCK")
