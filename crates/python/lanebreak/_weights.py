"""The identity of an engine's weights: a digest of each model that its processes have loaded, and never of files.

`_plugins` reports each model as it is built, and again once it is loaded, before it is packed for kernels. Weights that
could not be read equal no others, unless the user vouches for them with a `weights_tag`.
"""

import fnmatch
import functools
import hashlib
import secrets
import time
import weakref
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass
from typing import Any

from ._log import log

# Where a configuration came from does not change what it computes.
_PROVENANCE = {"_name_or_path", "name_or_path", "_commit_hash", "transformers_version"}


@dataclass
class Model:
    module: Callable[[], Any]
    """A weak reference, so that an engine that has shut down frees its memory."""
    config: Any = None
    """The engine's configuration of the model."""
    quantization: Any = None
    parameters: Set[str] = frozenset()
    """The names that it was built with."""
    digest: str = ""
    """Without the experts, if those are spread."""
    doubt: str | None = "its loader does not show its tensors"
    experts: Set[str] = frozenset()
    slices: Sequence[str] = ()
    """See `_experts.Experts` for both."""


class Loaded:
    """The models that this process has loaded between `start` and `stop`."""

    def __init__(self) -> None:
        self.models: list[Model] = []
        self.is_followed = False
        self._spreads_experts = False

    def start(self, spreads_experts: bool = False) -> None:
        self.models, self.is_followed, self._spreads_experts = [], True, spreads_experts

    def forget(self) -> None:
        self.models, self.is_followed = [], False

    def stop(self) -> None:
        self.is_followed = False

    def build(self, construct: Callable[[], Any], config: Any, quantization: Any) -> Any:
        if not self.is_followed:
            return construct()
        from ._digest import zeroed_allocations

        with zeroed_allocations():
            module = construct()
        self.models.append(
            Model(weakref.ref(module), config, quantization, {name for name, _ in module.named_parameters()})
        )
        return module

    def use(self, module: Any, is_readable: bool = False) -> None:
        """The engine computes with this. If nothing has read it, the weights are unknown."""
        if self.is_followed and not any(each.module() is module for each in self.models):
            self.models.append(Model(weakref.ref(module)))
            if is_readable:
                self.read(module)

    def read(self, module: Any) -> None:
        for model in self.models:
            if self.is_followed and model.module() is module:
                try:
                    self._read(model)
                # The engine can serve without sharing.
                except Exception as error:
                    model.digest, model.doubt = "", f"its tensors could not be read ({error!r})"

    def identity(self, source: str, tag: str | None, doubts: Sequence[str]) -> str:
        """Of this process's share of the weights. A tag vouches only for weights from one `source`."""
        doubts = [*doubts, *(model.doubt for model in self.models if model.doubt)]
        if doubts and not tag:
            warn(source, doubts[0])
            return f"unidentified-{secrets.token_hex(8)}"
        return digest_of([[model.digest for model in self.models], tag or None, source if doubts else None])

    def _read(self, model: Model) -> None:
        from ._digest import digest, foreign_class
        from ._experts import Experts, read_experts

        module, began = model.module(), time.monotonic()
        others = [other for each in self.models if each is not model and (other := each.module()) is not None]
        experts = read_experts(module) if self._spreads_experts else Experts()
        found = digest(module, experts.tensors, others)
        model.experts, model.slices = experts.whole, experts.slices
        settings = [
            model.config and model.config.hf_config.to_dict(),
            getattr(model.quantization, "__dict__", None),
        ]
        model.digest = digest_of([found.hex, plain(settings)])
        # A layer that is quantized as it loads may move its weights to a kernel's own object.
        kept = {name for name, _ in module.named_parameters(remove_duplicate=False)}
        hidden = [*found.unreadable, *experts.unreadable, *sorted(model.parameters - kept)]
        model.doubt = f"its tensor {hidden[0]} cannot be read" if hidden else None
        if model.config and (kind := foreign_class(module)):
            model.doubt = (
                f"its class {kind} is not the engine's, and may keep weights where they cannot be seen"
            )
        log.info("hashed %d bytes of weights in %.2f s", found.hashed_bytes, time.monotonic() - began)


LOADED = Loaded()


def digest_of(facts: object) -> str:
    return hashlib.sha256(repr(facts).encode()).hexdigest()[:32]


def plain(settings: object) -> Any:
    """A configuration's values, alike in every process and wherever it came from."""
    if isinstance(settings, Mapping):
        names = sorted(settings.keys() - _PROVENANCE, key=str)
        return {str(name): plain(settings[name]) for name in names}
    if isinstance(settings, Set):
        return sorted(map(str, settings))
    if isinstance(settings, list | tuple):
        return list(map(plain, settings))
    has_an_address = not isinstance(settings, str) and " at 0x" in repr(settings)
    return type(settings).__name__ if has_an_address else settings


def all_but(settings: object, harmless: Sequence[str]) -> dict[str, Any]:
    """Each setting that matches no `harmless` pattern, so that one which nobody has thought of keeps engines apart."""
    return {
        name: value
        for name, value in vars(settings).items()
        if not any(fnmatch.fnmatchcase(name, pattern) for pattern in ["_*", *harmless])
    }


@functools.lru_cache
def warn(source: str, why: str) -> None:
    advice = 'If you know which engines have the same, give those one "weights_tag"'
    log.warning("the KV of %s is not shared, since its weights are unknown: %s. %s", source, why, advice)


def wrap(owner: object, name: str, around: Callable[..., Any]) -> None:
    """Has `around` called in the place of an engine's function, with that function as its first argument."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def wrapped(*arguments: Any, **keywords: Any) -> Any:
        return around(original, *arguments, **keywords)

    is_static = isinstance(vars(owner).get(name), staticmethod)
    setattr(owner, name, staticmethod(wrapped) if is_static else wrapped)


def watch(kind: type, method: str, notice: Callable[..., None]) -> None:
    """Has `notice` hear of each call of an engine's method, first. No engine tells a connector of new weights."""

    def around(original: Callable[..., Any], self: object, /, *arguments: Any, **keywords: Any) -> Any:
        notice(*arguments, **keywords)
        return original(self, *arguments, **keywords)

    wrap(kind, method, around)
