"""Notices that other code in an engine's process, such as a trainer, has altered a loaded model.

It sees calls of the model's `load_weights`, and the writes to parameters that PyTorch counts. It reads no tensor, since
that would wait for the GPU, and would crash an engine that is asleep.
"""

import weakref
from collections.abc import Callable
from typing import Any

from ._weights import LOADED, wrap


class Alterations:
    """Of the models that this process has loaded, from now on."""

    def __init__(self) -> None:
        modules = [module for model in LOADED.models if (module := model.module()) is not None]
        self._modules, self._loads = weakref.WeakSet(modules), 0
        for kind in {type(module) for module in modules if hasattr(module, "load_weights")}:
            wrap(kind, "load_weights", self._count_load)
        # No parameter is referred to, since PyTorch refuses to swap one that is. An engine moves experts by itself.
        self._layers = [
            weakref.ref(layer)
            for module in modules
            for name, layer in module.named_modules()
            if layer._parameters and "experts" not in name
        ]
        self._versions = self._read_versions()

    def count_new(self) -> int:
        """How many there have been since this was last asked. Their sum does not depend on when that is."""
        # A tensor that is not known may be a copy, which an engine that offloads has lent its layer.
        changed = {
            key: new for key, new in self._read_versions().items() if self._versions.get(key, new) != new
        }
        loads, self._loads = self._loads, 0
        changes = sum(abs(new - self._versions[key]) for key, new in changed.items())
        self._versions |= changed
        return loads + changes

    def _read_versions(self) -> dict[int, int]:
        layers = (layer for each in self._layers if (layer := each()) is not None)
        parameters = (it for layer in layers for it in list(layer._parameters.values()) if it is not None)
        return {id(it): it._version for it in parameters if not it.is_inference()}

    def _count_load(
        self, original: Callable[..., Any], module: Any, /, *arguments: Any, **keywords: Any
    ) -> Any:
        self._loads += module in self._modules
        return original(module, *arguments, **keywords)
