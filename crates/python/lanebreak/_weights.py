"""What tells apart the weights that one path has held, on two hosts or at two times.

To read them whole would take as long as to load them again. Training changes whole tensors, so samples show it.
"""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

_SUFFIXES = {".safetensors", ".bin", ".pt", ".pth", ".gguf"}
# For each file, evenly spaced. So one of up to 1 MiB is read whole.
_SAMPLES, _SAMPLE_BYTES = 256, 4096


def weights_digest(model: object) -> str:
    """Of a file of weights, or of those in a folder. Empty if there are none, as for a name on a hub."""
    path, digests = Path(str(model)), []
    # What cannot be read here has not been loaded here either.
    for file in sorted(path.glob("*")) if os.path.isdir(path) else [path]:
        if file.suffix in _SUFFIXES and os.path.isfile(file):
            with suppress(OSError):
                digests.append(_sampled(file))
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16] if digests else ""


def _sampled(path: Path) -> bytes:
    with open(path, "rb") as file:
        length = os.fstat(file.fileno()).st_size
        digest = hashlib.sha256(length.to_bytes(8, "little"))
        for start in range(0, length, max(length // _SAMPLES, _SAMPLE_BYTES)):
            digest.update(os.pread(file.fileno(), _SAMPLE_BYTES, start))
    return digest.digest()
