"""What tells apart the weights that one path has held, on two hosts or at two times.

Every byte is read, since one weight can change the KV. Nothing is remembered: a file's times do not vouch for it.
"""

import hashlib
import os
import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_SUFFIXES = {".safetensors", ".bin", ".pt", ".pth", ".gguf"}
# What a trainer leaves beside the weights. It is larger than they are, and no engine loads it.
_OF_TRAINING = {"optimizer.bin", "optimizer.pt", "scaler.pt", "scheduler.pt", "training_args.bin"}
_FILES_AT_ONCE, _READ_BYTES = 8, 1 << 20


def weights_digest(model: object) -> str:
    """Of a file of weights, or of those in a folder. Empty if there are none, as for a name on a hub."""
    path = Path(str(model))
    try:
        files = sorted(path.iterdir()) if os.path.isdir(path) else [path]
        with ThreadPoolExecutor(_FILES_AT_ONCE) as readers:
            digests = b"".join(readers.map(_digest, filter(_holds_weights, files)))
    except OSError:
        # They may have been loaded before the disk failed, and could be any. So they equal no others.
        return f"unreadable-{secrets.token_hex(8)}"
    return hashlib.sha256(digests).hexdigest()[:16] if digests else ""


def _holds_weights(file: Path) -> bool:
    return file.suffix in _SUFFIXES and file.name not in _OF_TRAINING and os.path.isfile(file)


def _digest(path: Path) -> bytes:
    digest = hashlib.sha256()
    try:
        with open(path, "rb") as file:
            while part := file.read(_READ_BYTES):
                digest.update(part)
    except PermissionError:
        # What this process may not read, it has not loaded either.
        return b""
    return digest.digest()
