"""An adapter's files, which identify it because vLLM's workers load it again whenever they have evicted it."""

import contextlib
import hashlib
import os
from pathlib import Path
from typing import TypeAlias

Stamp: TypeAlias = tuple[tuple[str, int, int, int], ...]
"""Each file's name, inode, length and time of change. Unlike its time of modification, no program can set that."""

# vLLM reads no other files, whatever a trainer has left beside them.
_FILES = ["adapter_*", "new_embeddings.*"]
_READ_BYTES = 1 << 20


class Unidentified(Exception):
    """Says why. An `OSError` means the same: the adapter may have been loaded before the disk failed."""


def download(path: str) -> None:
    """Fetches an adapter from its hub as a worker would, so that its files are seen before any worker loads them."""
    from vllm.lora.utils import get_adapter_absolute_path

    # The worker meets the same error, and reports it.
    with contextlib.suppress(Exception):
        get_adapter_absolute_path(path)


def adapter_state(path: str) -> tuple[Path, Stamp]:
    """Its folder and its files."""
    folder = Path(os.path.expanduser(path))
    if not (folder.is_absolute() or folder.exists()):
        folder = _snapshot_of(path)
    files = [
        (file.name, file.stat()) for each in _FILES for file in sorted(folder.glob(each)) if file.is_file()
    ]
    if not any(name.startswith("adapter_model.") for name, _ in files):
        raise Unidentified("its folder has none")
    return folder, tuple((name, status.st_ino, status.st_size, status.st_ctime_ns) for name, status in files)


def digest(folder: Path, files: Stamp) -> str:
    digests = []
    for name, *_ in files:
        content = hashlib.sha256()
        with open(folder / name, "rb") as file:
            while part := file.read(_READ_BYTES):
                content.update(part)
        digests.append((name, content.digest()))
    return hashlib.sha256(repr(digests).encode()).hexdigest()


def _snapshot_of(name: str) -> Path:
    from huggingface_hub import try_to_load_from_cache
    from vllm import envs

    # What Hugging Face's cache has under the same name is not what ModelScope gave.
    if not envs.VLLM_USE_MODELSCOPE:
        # The hub refuses a name such as "./adapter", which is that of a folder that has gone.
        with contextlib.suppress(ValueError):
            if isinstance(found := try_to_load_from_cache(name, "adapter_config.json"), str):
                return Path(found).parent
    raise Unidentified("they are in no folder of this host")
