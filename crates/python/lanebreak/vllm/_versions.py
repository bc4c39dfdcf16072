"""Which releases of vLLM the connectors support, and where those differ.

The connectors lean on parts of vLLM that change without notice, so a release that nobody has checked is refused.
"""

import importlib
import re
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from ..errors import SetupError

OLDEST, NEWEST = (0, 32), (0, 36)
# Any other method of speculative decoding is taken to have KV of its own.
_WITHOUT_KV = {"ngram", "ngram_gpu", "suffix", "medusa", "mlp_speculator", "custom_class"}


def import_connector(name: str, module: str) -> ModuleType:
    version = importlib.import_module("vllm").__version__
    release = _numbers(version)[:2]
    if not OLDEST <= release <= NEWEST:
        oldest, newest = (".".join(map(str, each)) for each in [OLDEST, NEWEST])
        raise SetupError(
            f"{name} supports vLLM {oldest} to {newest}, and this is {version}: install one of those"
        )
    if module == "._lmcache" and release >= (0, 34):
        lmcache = importlib.import_module("lmcache").__version__
        # It fails on the first request under vLLM 0.34, and as it is imported under later ones.
        if _numbers(lmcache)[:3] <= (0, 5, 7):
            raise SetupError(
                f"{name} cannot work: LMCache {lmcache} needs vLLM 0.32 or 0.33, and this is {version}"
            )
    return importlib.import_module(module, __package__)


def _numbers(version: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", version)))


@dataclass(frozen=True)
class BlockGroup:
    """Layers that share a block table."""

    specs: list[Any]
    block_tokens: int
    host_resident: bool
    manager: str | None
    """The class that allocates their blocks. Before vLLM 0.35 the class of a spec implied it."""


def block_groups(kv_cache_config: Any) -> list[BlockGroup]:
    groups = []
    for group in kv_cache_config.kv_cache_groups:
        if hasattr(group, "manager_cls"):
            specs, tokens, manager = group.kv_cache_specs, group.block_size, group.manager_cls.__name__
        else:
            spec = group.kv_cache_spec
            specs, tokens, manager = getattr(spec, "kv_cache_specs", {"all": spec}), spec.block_size, None
        groups.append(BlockGroup(list(specs.values()), tokens, group.host_resident, manager))
    return groups


def has_draft_kv(config: Any) -> bool:
    return bool(config.speculative_config and config.speculative_config.method not in _WITHOUT_KV)
