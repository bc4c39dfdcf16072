"""A storage backend for SGLang's HiCache, on servers run by `lanebreak cache`. SGLang's `dynamic` backend loads it.

A page of the host pool is one value, gathered from and scattered to wherever the pool keeps its keys and values. A key
names all that decides a page's bytes, so engines that share a cache share only what they lay out alike.
"""

import ctypes
import itertools
import os
import re
import secrets
from collections.abc import Sequence
from functools import cached_property
from typing import Any

from sglang.srt.mem_cache.hicache_storage import (  # type: ignore[import-not-found]
    HiCacheStorage,
    HiCacheStorageConfig,
    PoolName,
)
from sglang.srt.runtime_context import get_context, get_parallel  # type: ignore[import-not-found]

from . import _native
from ._alterations import Alterations
from ._buffers import Buffer
from ._cache import Cache
from ._log import log
from ._settings import Settings
from ._weights import LOADED, all_but, digest_of, plain, watch
from .errors import Error, SetupError

# The rest of the backend's JSON is SGLang's own.
_OPTIONS = {"timeout", "streams", *Settings.__annotations__}
# Those of the model's settings that only say where its weights come from, or go to. Every other may change its KV.
_HARMLESS = """*_path *_dir *_file revision load_format model_loader_extra_config trust_remote_code model_checksum
*weight_load* weight_cache_* engine_info_bootstrap_port modelexpress_config delete_ckpt_after_loading
checkpoint_engine_wait_weights_before_ready""".split()
# With these, experts are kept outside the model's tensors, or come from engines that are already running.
_HIDING_THE_EXPERTS = ["enable_paged_experts", "kt_weight_path", "ep_join_mode"]
_OF_THE_ENVIRONMENT = ["SGLANG_PP_LAYER_PARTITION", "SGLANG_AITER_KV_CACHE_LAYOUT"]


class _Weights:
    """Those of this process's engine, which outlive any backend."""

    era: str | None = ""
    """Empty for those that it started with, and its own for any others. `None` from an update until the storage is
    cleared, since SGLang may go on storing pages that the old weights made."""

    identities: dict[str | None, str]
    """By their tag. The ranks exchange digests only for the first backend, which all make as the engine starts."""

    def __init__(self) -> None:
        self.identities = {}

    def look_for_alterations(self) -> None:
        """From the first time that this is called."""
        if self._alterations.count_new():
            self.replace()

    @cached_property
    def _alterations(self) -> Alterations:
        return Alterations()

    def replace(self, *_: object, **__: object) -> None:
        if self.era is not None:
            log.warning("this engine has new weights, and so uses no storage until that is cleared")
        self.era = None

    def _release(self, recv_req: Any) -> None:
        """Without a copy on the host, the engine wakes with whatever its memory then holds."""
        is_kept = get_context().config_bag("exec").features.enable_weights_cpu_backup
        if not is_kept and (not recv_req.tags or "weights" in recv_req.tags):
            self.replace()

    def _check(self, recv_req: Any) -> None:
        if recv_req.action == "reset_tensors":
            self.replace()

    @cached_property
    def are_followed(self) -> bool:
        """From the first time that this is asked. A backend that was attached later may have missed an update."""
        from sglang.srt.managers.scheduler_components import weight_updater  # type: ignore[import-not-found]

        updater = weight_updater.SchedulerWeightUpdaterManager
        watch(updater, "_observe_weight_load", self.replace)
        watch(updater, "release_memory_occupation", self._release)
        watch(updater, "check_weights", self._check)
        return bool(get_context().config_bag("memory").hicache_storage_backend == "dynamic")


_WEIGHTS = _Weights()


class LanebreakStorage(HiCacheStorage):  # type: ignore[misc]
    """Its JSON gives `servers`, any other argument of `lanebreak.Cache`, `extra_backend_tag` and `weights_tag`."""

    def __init__(self, config: HiCacheStorageConfig, _: object = None) -> None:
        given = config.extra_config or {}
        if not given.get("servers") or not given.get("interface_v1"):
            raise SetupError('give the backend "servers": ["HOST:PORT"] and "interface_v1": 1')
        if config.should_split_heads:
            raise SetupError("tp_lcm_size is not supported: only engines of one TP size share pages")
        if config.dcp_size > 1:
            raise SetupError("--dcp-size is not supported: each of its ranks holds only a part of a page")
        self._prefix = _prefix(config, given.get("extra_backend_tag", ""), given.get("weights_tag"))
        self._layout, self._weights = "", _WEIGHTS
        self._weights.look_for_alterations()
        self._cache = Cache(given["servers"], **{name: given[name] for name in _OPTIONS & given.keys()})

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        if hasattr(mem_pool_host, "owned_storage_pages"):
            raise SetupError("--enable-kv-cache-sharding is not supported")
        super().register_mem_pool_host(mem_pool_host)
        order = f"{mem_pool_host.layout}/{mem_pool_host.storage_format_tag}"
        self._layout = f"{order}/{mem_pool_host.page_size}/{mem_pool_host.dtype}"

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool_name != PoolName.KV:
            raise SetupError(
                f"this model has a {str(host_pool_name)!r} pool, and only KV pools are supported"
            )

    def batch_exists(self, keys: Sequence[str], extra_info: object = None) -> int:
        """How many of the first keys are there."""
        return sum(itertools.takewhile(bool, self._cache.exists(self._named(keys))))

    def batch_get_v1(self, keys: Sequence[str], host_indices: Any, extra_info: object = None) -> list[bool]:
        return self._cache.get_into(self._named(keys), self._pages(len(keys), host_indices))

    def batch_set_v1(self, keys: Sequence[str], host_indices: Any, extra_info: object = None) -> list[bool]:
        """A key names its contents, so a page that is there is not sent again."""
        names, pages = self._named(keys), self._pages(len(keys), host_indices)
        if self._weights.era is None:
            return [False] * len(keys)
        stored = self._cache.exists(names)
        new = [index for index, found in enumerate(stored) if not found]
        results = self._cache.set([names[index] for index in new], [pages[index] for index in new])
        for index, result in zip(new, results, strict=True):
            stored[index] = result
        return stored

    def clear(self) -> None:
        """Empties the servers, for every engine. After new weights, a page that survived would give wrong tokens."""
        self._weights.look_for_alterations()
        if not self._cache.clear():
            raise Error("a cache server could not be cleared: see the logger 'lanebreak'")
        if self._weights.era is None:
            self._weights.era = secrets.token_hex(16)

    def close(self) -> None:
        self._cache.close()

    # The older interface, which the base class demands. It has whole tensors.

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def batch_get(self, keys: Sequence[str], target_locations: Any, target_sizes: object = None) -> list[Any]:
        hits = self._cache.get_into(self._named(keys), target_locations)
        return [target if hit else None for target, hit in zip(target_locations, hits, strict=True)]

    def batch_set(self, keys: Sequence[str], values: Any, *_: object, **__: object) -> bool:
        return all(self._cache.set(self._named(keys), values))

    def get(self, key: str, target_location: Any, target_sizes: object = None) -> Any:
        return self.batch_get([key], [target_location])[0]

    def set(self, key: str, value: Any, *_: object, **__: object) -> bool:
        return self.batch_set([key], [value])

    def _named(self, keys: Sequence[str]) -> list[str]:
        self._weights.look_for_alterations()
        era = secrets.token_hex(16) if self._weights.era is None else self._weights.era
        return [f"{self._prefix}{era}/{self._layout}/{key}" for key in keys]

    def _pages(self, count: int, host_indices: Any) -> list[list[Buffer]]:
        """Each page's pieces. The pool gives them page by page, and keeps their memory for as long as it lives."""
        if len(host_indices) != count * self.mem_pool_host.page_size:
            raise ValueError(f"{count} keys do not match {len(host_indices)} tokens")
        starts, lengths = self.mem_pool_host.get_page_buffer_meta(host_indices)
        pieces: list[Buffer] = [
            (ctypes.c_char * length).from_address(start)
            for start, length in zip(starts, lengths, strict=True)
        ]
        each = len(pieces) // max(count, 1)
        return [pieces[page * each : (page + 1) * each] for page in range(count)]


def _prefix(config: HiCacheStorageConfig, tag: str, weights_tag: str | None) -> str:
    """The model, and this rank's share of it. With MLA, every TP rank has the same pages and only one stores them."""
    tensor = "all" if config.is_rank_replicated else f"{config.tp_rank}of{config.tp_size}"
    pipeline, context = f"{config.pp_rank}of{config.pp_size}", f"{config.attn_cp_rank}of{config.attn_cp_size}"
    # Outside an engine there are no settings, and no model makes the pages.
    is_in_an_engine = get_context().is_config_namespace_published("model")
    # A pool keeps every kind of FP8 as bytes. SGLang names the kind after the model's path.
    dtype = re.findall(r"-dtype_(\w+)$", config.model_name or "")
    model = digest_of([_settings(), _identity(weights_tag), dtype]) if is_in_an_engine else config.model_name
    # A tag may stand for weights that no digest covers, so `clear` must reach even a server that has left the list.
    kind = _native.CacheClient.IMMUTABLE_PREFIX if is_in_an_engine and not weights_tag else ""
    return f"{kind}sglang/{tag}/{model}/tp-{tensor}/pp-{pipeline}/cp-{context}"


def _settings() -> list[object]:
    model = all_but(get_context().config_bag("model"), _HARMLESS)
    return [plain(model), plain(_hooks()), *map(os.getenv, _OF_THE_ENVIRONMENT)]


def _hooks() -> object:
    return get_context().config_bag("observability").forward_hooks or None


def _identity(tag: str | None) -> str:
    """Of the weights of all the engine's ranks, since each rank's KV depends on them all."""
    if tag in _WEIGHTS.identities:
        return _WEIGHTS.identities[tag]
    model, experts = get_context().config_bag("model"), get_context().config_bag("exec").moe
    is_starting = _WEIGHTS.are_followed and not _WEIGHTS.identities and not experts.ep_join_mode
    doubts = [f"the engine has {name}" for name in _HIDING_THE_EXPERTS if getattr(experts, name)]
    if not is_starting:
        doubts.append("the backend was attached to a running engine")
    if not LOADED.models:
        doubts.append("the plugin 'lanebreak' did not see them loaded (check SGLANG_PLUGINS)")
    if model.weight_cache_mode != "off":
        doubts.append("they come from a daemon")
    if _hooks():
        doubts.append("the engine has forward_hooks, whose code may change what a layer computes")
    # SGLang sets the scales of an FP8 KV cache after it has packed the model.
    layers = [layer for each in LOADED.models if (module := each.module()) for layer in module.modules()]
    scales = [getattr(layer, name, None) for layer in layers for name in ["k_scale", "v_scale"]]
    share = LOADED.identity(f"{model.model_path} at {model.revision or 'its head'}", tag, doubts)
    # Pages name an adapter by this id, which comes from its name and path.
    adapters = [getattr(each.module(), "uid", None) for each in LOADED.models]
    share = digest_of([share, [scale for scale in scales if isinstance(scale, float)], adapters])
    # Adapters that are loaded later get a random id, and so need no digest.
    LOADED.stop()
    _WEIGHTS.identities[tag] = digest_of(
        get_parallel().world_group.all_gather_object(share) if is_starting else share
    )
    return _WEIGHTS.identities[tag]
