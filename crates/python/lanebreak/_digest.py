"""A digest of all that a loaded PyTorch model computes with: its tensors, its floats, its classes and its own code.

The digest depends on values alone, and not on a tensor's device or strides, or on the file that it came from.
"""

import functools
import inspect
import os
import sys
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy
import torch
from blake3 import blake3

from ._weights import plain

# Chosen in journal/decisions/weights-as-loaded.md. At most 128 MiB is copied at a time.
_PIECE_BYTES, _PIECES_IN_FLIGHT, _MAX_THREADS = 8 << 20, 16, 8
_ZEROS = bytes(_PIECE_BYTES)
# Transformers imports a model's own code under this package.
_REMOTE_CODE = "transformers_modules."
_ENGINES = ("vllm.", "sglang.")
_SETTINGS = (str, int, list, tuple, dict)
_REGISTRIES = ("_parameters", "_buffers", "_modules")
_UNINITIALIZED = {"empty", "empty_like", "empty_strided", "new_empty"}


@dataclass(frozen=True)
class Digest:
    hex: str
    unreadable: tuple[str, ...]
    """The tensors whose values are not in the digest."""
    hashed_bytes: int


def zeroed_allocations() -> Any:
    """A context in which new tensors hold zeros, so that padding and scratch space are alike in equal engines."""

    class Zeroed(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
        def __torch_function__(self, function: Any, _: object, args: Any = (), kwargs: Any = None) -> Any:
            result = function(*args, **(kwargs or {}))
            is_new = getattr(function, "__name__", "") in _UNINITIALIZED and "out" not in (kwargs or {})
            if is_new and _is_readable(result):
                result.untyped_storage().fill_(0)
            return result

    return Zeroed()


def digest(model: Any, left_out: Iterable[Any] = (), others: Iterable[Any] = ()) -> Digest:
    """Reads every byte, except of the tensors `left_out`, and of layers that belong to `others`."""
    seen = {id(layer): "another model's" for other in others for layer in other.modules()}
    seen |= {id(tensor): "what is left out" for tensor in left_out}
    entries: list[tuple[str, str, bool, list[Future[tuple[bytes, bool]]]]] = []
    unreadable, hashed_bytes = [], 0
    with _Hashers() as hashers:
        for name, value in _values_in(model, "", "", seen):
            is_parameter = isinstance(value, torch.nn.Parameter)
            if isinstance(value, str):
                entries.append((name, value, False, []))
            elif isinstance(value, numpy.ndarray) or _is_readable(value):
                array = value if isinstance(value, numpy.ndarray) else value.data
                hashes = [hashers.hash(piece) for piece in _pieces(array)]
                entries.append((name, f"{value.dtype} {tuple(value.shape)}", not is_parameter, hashes))
                hashed_bytes += value.nbytes
            elif is_parameter or torch.nn.parameter.is_lazy(value) or value.numel():
                unreadable.append(name)
    total = blake3()
    for name, description, may_be_scratch, hashes in sorted(entries, key=lambda entry: entry[0]):
        results = [each.result() for each in hashes]
        # Scratch space is sized by the engine's batches, in which engines that share KV may differ.
        if not (may_be_scratch and all(is_zero for _, is_zero in results)):
            total.update(repr((name, description, [piece for piece, _ in results])).encode())
    return Digest(total.hexdigest(16), tuple(unreadable), hashed_bytes)


def _values_in(value: Any, name: str, home: str, seen: dict[int, str]) -> Iterator[tuple[str, Any]]:
    """Yields each array by its name, and the rest as text. `home` is the Python module of the layer that holds `value`.

    Strings, and the engine's own integers and objects, are left out, since they hold paths and the sizes of batches.
    """
    parts: Mapping[Any, Any] = {}
    if id(value) in seen:
        if isinstance(value, torch.nn.Module | torch.Tensor | numpy.ndarray):
            yield name, f"the same as {seen[id(value)]}"
    elif isinstance(value, torch.nn.Module):
        seen[id(value)], home = name, type(value).__module__
        yield name, _class_of(value)
        # vLLM puts this in the place of an encoder that it will never run, and keeps that on no device.
        if type(value).__name__ == "StageMissingLayer":
            return
        parts = {key: part for key, part in vars(value).items() if key not in _REGISTRIES}
        parts = {**{key: part for each in _REGISTRIES for key, part in vars(value)[each].items()}, **parts}
    elif isinstance(value, torch.Tensor) and hasattr(value, "__tensor_flatten__"):
        parts = {key: getattr(value, key) for key in value.__tensor_flatten__()[0]}
    elif isinstance(value, torch.Tensor) or (isinstance(value, numpy.ndarray) and not value.dtype.hasobject):
        seen[id(value)] = name
        yield name, value
    elif isinstance(value, float | numpy.generic) or (
        isinstance(value, int) and home.startswith(_REMOTE_CODE)
    ):
        yield name, repr(value)
    elif isinstance(value, dict):
        parts = {key: part for key, part in value.items() if isinstance(key, str | int | tuple)}
    elif isinstance(value, list | tuple):
        parts = dict(enumerate(value))
    elif isinstance(value, SimpleNamespace) or _is_the_models_own(type(value), home):
        parts = getattr(value, "__dict__", {})
        # Some models read the configuration of a part, such as an audio tokenizer, from a file of its own.
        if type(value).__name__.endswith("Config"):
            yield name, repr(plain({key: part for key, part in parts.items() if isinstance(part, _SETTINGS)}))
    if parts:
        seen.setdefault(id(value), name)
    for key, part in parts.items():
        yield from _values_in(part, f"{name}.{key}" if name else str(key), home, seen)


def foreign_class(model: Any) -> str | None:
    """A class of the model that is not the engine's. Its code may keep weights anywhere, or read them at any time."""
    layers = list(model.modules())
    methods = [getattr(layer, "quant_method", None) for layer in layers]
    methods = [method for method in methods if hasattr(method, "create_weights")]
    kinds = [type(each) for each in [model, *methods] if not type(each).__module__.startswith(_ENGINES)]
    kinds += [
        kind for layer in layers for kind in type(layer).__mro__ if kind.__module__.startswith(_REMOTE_CODE)
    ]
    return kinds[0].__qualname__ if kinds else None


def _is_the_models_own(kind: type, home: str) -> bool:
    return kind.__module__ == home or kind.__module__.startswith(_REMOTE_CODE)


def _class_of(layer: object) -> str:
    """Transformers runs a copy of a model's own code, under a name that depends on the model's path."""
    modules = [kind.__module__ for kind in type(layer).__mro__ if kind.__module__.startswith(_REMOTE_CODE)]
    return " ".join([type(layer).__qualname__, *map(_digest_of_code, modules)])


@functools.cache
def _digest_of_code(module: str) -> str:
    from transformers.dynamic_module_utils import get_relative_import_files

    first = inspect.getfile(sys.modules[module])
    files = sorted(map(Path, {first, *get_relative_import_files(first)}))
    return blake3(repr([(file.name, file.read_bytes()) for file in files]).encode()).hexdigest(16)


def _is_readable(tensor: Any) -> bool:
    """A layer that has been packed for a kernel keeps an empty tensor in the place of its weights."""
    is_dense = tensor.layout == torch.strided and not (tensor.is_quantized or tensor.is_nested)
    return bool(is_dense and not tensor.is_meta and not torch.nn.parameter.is_lazy(tensor) and tensor.numel())


def _pieces(array: Any) -> Iterator[Any]:
    """Where it is cut depends only on the array's shape and type."""
    if array.nbytes <= _PIECE_BYTES:
        yield array
    elif rows := _PIECE_BYTES // (array.nbytes // len(array)):
        yield from (array[start : start + rows] for start in range(0, len(array), rows))
    else:
        for row in array:
            yield from _pieces(row)


class _Hashers(ThreadPoolExecutor):
    """Hashes pieces in parallel. Only the calling thread touches a GPU, and it has selected its rank's."""

    def __init__(self) -> None:
        super().__init__(min(_MAX_THREADS, len(os.sched_getaffinity(0))), "lanebreak-digest")
        self._running: deque[tuple[Future[tuple[bytes, bool]], Any]] = deque()

    def hash(self, piece: Any) -> Future[tuple[bytes, bool]]:
        """Gives the piece's hash, and whether it is all zeros."""
        staging = None
        if len(self._running) == _PIECES_IN_FLIGHT:
            oldest, staging = self._running.popleft()
            oldest.result()
        if isinstance(piece, numpy.ndarray):
            data = numpy.ascontiguousarray(piece).reshape(-1).view(numpy.uint8)
        else:
            data = piece.contiguous().as_strided([piece.numel()], [1]).view(torch.uint8)
            if data.is_cuda:
                if staging is None:
                    staging = torch.empty(_PIECE_BYTES, dtype=torch.uint8, device="cpu", pin_memory=True)
                data = staging[: len(data)].copy_(data)
            data = data.numpy(force=True)
        self._running.append((self.submit(_hash, data.data), staging))
        return self._running[-1][0]


def _hash(data: memoryview) -> tuple[bytes, bool]:
    return blake3(data).digest(), _ZEROS.startswith(data)
