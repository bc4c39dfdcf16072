"""Whether a model's files are those that were there before vLLM loaded it. That needs no clock, and shows a mount.

vLLM imports a connector as it makes its configuration, and then asks `Executor.get_class` what to start. A note that is
left in the configuration then reaches each of the engine's processes. It speaks only for the host where it was made.
Each worker also looks for itself, through `lanebreak._plugins`.
"""

import contextlib
import functools
import hashlib
import socket
from pathlib import Path
from typing import Any

from .._weights import Unidentified, stamp


def note_files_at_each_start(executor: Any) -> None:
    original = executor.get_class

    @functools.wraps(original)
    def get_class(vllm_config: Any) -> Any:
        model, transfer = vllm_config.model_config, vllm_config.kv_transfer_config
        if model and transfer:
            for extra in _settings_in(transfer.kv_connector_extra_config):
                # vLLM asks again later, perhaps after it has loaded them.
                extra.setdefault(_note_of(model), _files_of(model))
        return original(vllm_config)

    executor.get_class = staticmethod(get_class)


def have_files_changed(model: Any, config: Any) -> bool:
    noted = config.kv_transfer_config.kv_connector_extra_config.get(_note_of(model))
    return noted is not None and noted != _files_of(model)


def _settings_in(extra: dict[str, Any]) -> list[dict[str, Any]]:
    """A `MultiConnector` gives each of its `connectors` settings of its own."""
    ours = [each for each in extra.get("connectors", []) if "Lanebreak" in str(each.get("kv_connector"))]
    return [extra, *(each.setdefault("kv_connector_extra_config", {}) for each in ours)]


def _note_of(model: Any) -> str:
    return f"lanebreak_files {socket.gethostname()}:{model.model}"


def _files_of(model: Any) -> str:
    """Empty for a hub's. Without their inodes, which a file system under FUSE may number anew at any time."""
    with contextlib.suppress(Unidentified, OSError):
        files = [(name, size, changed) for name, _, size, changed in stamp(Path(model.model).expanduser())]
        return hashlib.sha256(repr(files).encode()).hexdigest()[:16]
    return ""
