"""Which of the files in a hub's cache an engine loads, as vLLM and SGLang choose them.

Hosts hold different parts of one commit, so only these can be compared. A file that is named here and was not needed
costs a miss. One that was loaded and is not named here is known only by the commit.
"""

import contextlib
import itertools
import json
import re
from collections.abc import Collection, Mapping
from fnmatch import fnmatchcase
from pathlib import Path

_MISTRALS = "consolidated*.safetensors"
# A loader takes the first of its patterns that any file has.
_USUAL = ["*.safetensors", "*.bin", "*.pt"]
_PATTERNS = {"mistral": [_MISTRALS], "pt": ["*.pt"]}
_INDEXES = {"*.safetensors": "model.safetensors.index.json", _MISTRALS: "consolidated.safetensors.index.json"}
# These are read only if the model's configuration does not say how it is quantized.
_OF_QUANTIZATION = [
    "hf_quant_config.json",
    "quant_config.json",
    "quantization_config.json",
    "quantize_config.json",
]
# The limit of the safetensors format.
_MAX_HEADER_BYTES = 100_000_000
_IS_QUANTIZED = re.compile(rb'"(quantization|compression)_config"\s*:\s*\{')


def files_loaded(held: Mapping[Path, Collection[Path]], load_format: str, in_vllm: bool) -> list[Path]:
    """Of the files of each snapshot. With a `download_dir` there are two, and the weights are in the first."""
    patterns = [_MISTRALS] if in_vllm and load_format == "auto" else []
    pattern, weights = _weights_among(held, patterns + _PATTERNS.get(load_format, _USUAL))
    # Its configuration is compared as it was built, and a worker on another host has no files of that.
    if in_vllm:
        return weights
    on_top = [file for snapshot, files in held.items() for file in files if file.parent == snapshot]
    if pattern == _MISTRALS:
        names = ["params.json"]
    elif any(file.stem == "adapter_model" for file in weights):
        names = ["adapter_config.json"]
    else:
        names = ["config.json"]
        if not any(file.name == "config.json" and _IS_QUANTIZED.search(file.read_bytes()) for file in on_top):
            names += _OF_QUANTIZATION
    return weights + [file for file in on_top if file.name in names]


def is_needless(file: Path) -> bool:
    """An index that says no more than its one shard does. vLLM and Transformers may not have fetched it."""
    if file.name not in _INDEXES.values() or len(shards := _shards_of(file)) != 1:
        return False
    # SGLang chooses how to quantize by the tensors that an index names. No engine loads a shard that has no header.
    tensors = _tensors_in(shards.pop())
    return tensors is None or tensors == set(json.loads(file.read_bytes())["weight_map"])


def _weights_among(held: Mapping[Path, Collection[Path]], patterns: list[str]) -> tuple[str, list[Path]]:
    for (snapshot, files), pattern in itertools.product(held.items(), patterns):
        if weights := [file for file in files if file.parent == snapshot and fnmatchcase(file.name, pattern)]:
            index = snapshot / _INDEXES.get(pattern, "")
            return pattern, [index, *(_shards_of(index) or weights)] if index in files else weights
    # A model that keeps its weights in subfolders has a loader of its own, which may read any of those.
    return "", [file for snapshot, files in held.items() for file in files if file.parent != snapshot]


def _shards_of(index: Path) -> set[Path]:
    with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
        return {index.parent / name for name in json.loads(index.read_bytes())["weight_map"].values()}
    return set()


def _tensors_in(shard: Path) -> set[str] | None:
    with contextlib.suppress(FileNotFoundError, ValueError, TypeError), open(shard, "rb") as file:
        if (length := int.from_bytes(file.read(8), "little")) <= _MAX_HEADER_BYTES:
            return set(json.loads(file.read(length))) - {"__metadata__"}
    return None
