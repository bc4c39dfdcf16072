"""LMCache's connector for vLLM, with keys that hold all that decides their KV.

LMCache's own keys hold the model's name, the rank, the tokens and a salt. This puts the engine's settings in the place
of the name, and adds the weights of all its ranks, a request's adapter and its embeddings to the salt. The weights are
in the salt because workers register the name before the handshake.
`lanebreak.lmcache` shares no key that lacks the settings.
"""

import contextlib
import os
import secrets
import sys
from dataclasses import dataclass
from typing import Any

import vllm
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorHandshakeMetadata, KVConnectorRole
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.v1.request import RequestStatus

from .._log import log
from .._weights import digest_of, warn, wrap
from ..lmcache import with_settings
from ._adapters import Unidentified, adapter_state
from ._changes import Changes
from ._layout import is_causal, model_facts, source_of, weights_of, weights_tag
from ._media import are_media_hashed
from ._versions import has_draft_kv

_OF_THE_CACHE = """cache_dtype kv_cache_dtype_skip_layers kv_cache_layout kv_sharing_fast_prefill block_size
mamba_cache_dtype mamba_ssm_cache_dtype mamba_cache_mode sliding_window_cache_dtype""".split()
# LMCache counts all ranks alike, whether they hold some of the heads or some of the layers.
_OF_PARALLELISM = """tensor_parallel_size pipeline_parallel_size decode_context_parallel_size
prefill_context_parallel_size""".split()
_OF_DRAFTS = ["method", "quantization"]


@dataclass
class Identity(KVConnectorHandshakeMetadata):
    name: str
    weights: str
    can_use_prefixes: bool


class LanebreakLMCacheConnector(LMCacheMPConnector):
    """It takes the settings of `LMCacheMPConnector`."""

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._adapter = self.scheduler_adapter if role == KVConnectorRole.SCHEDULER else self.worker_adapter
        # LMCache's name is the model's path, and then how context parallelism lays the KV out.
        model, self._source = vllm_config.model_config, source_of(vllm_config)
        name = model.hf_config.model_type + self._adapter.model_name.removeprefix(model.model)
        self._adapter.model_name = with_settings(name, _facts(vllm_config))
        # A worker has its own share's. A scheduler has the whole engine's, from the handshake.
        self._weights = (
            secrets.token_hex(16) if role == KVConnectorRole.SCHEDULER else weights_of(vllm_config)
        )
        pools_whole_prompts = model.pooler_config and not model.is_prefix_caching_supported
        self._can_use_prefixes = is_causal(vllm_config, kv_cache_config) and not pools_whole_prompts
        self._are_media_hashed = are_media_hashed(vllm_config)
        self._changes = Changes(weights_tag(vllm_config))
        # By the part of a salt that names the weights.
        self._adapters: dict[str, Any] = {}
        self._allocated: list[Any] = []
        # Requests that any connector is loading, and those that ended meanwhile and have yet to be reported as stored.
        self._loading: set[str] = set()
        self._cut_short: set[str] = set()
        if role == KVConnectorRole.SCHEDULER:
            # Late, since it imports the connectors.
            from vllm.v1.engine.core import EngineCore

            self._changes.follow(EngineCore)
        else:
            wrap(MultiConnector, "get_handshake_metadata", self._add_to_handshake)

    @classmethod
    def kv_cache_access(cls, kv_transfer_config: Any) -> Any:
        """vLLM 0.34 and later ask. Of an LMCache that does not say, vLLM assumes this only under LMCache's own name."""
        from vllm.config.kv_transfer import KVCacheAccess

        if "kv_cache_access" in vars(LMCacheMPConnector):
            return super().kv_cache_access(kv_transfer_config)
        return KVCacheAccess.LEGACY_IPC

    def reset_cache(self) -> Any:
        """The engine may have new weights, and LMCache clears only its own memory. So it shares no more."""
        self._changes.begin_era("its cache has been reset")
        return super().reset_cache()

    def get_handshake_metadata(self) -> Identity:
        """Some models change their configuration as they are built, which a scheduler in another process misses."""
        return Identity(self._adapter.model_name, self._weights, self._can_use_prefixes)

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], object]) -> None:
        ranks = {rank: getattr(metadata[rank], "lanebreak", metadata[rank]) for rank in sorted(metadata)}
        found = {rank: each for rank, each in ranks.items() if isinstance(each, Identity)}
        if not found or found.keys() != ranks.keys():
            return warn(self._source, "vLLM's handshake did not bring the digest of every rank")
        self._adapter.model_name = found[0, 0].name
        self._can_use_prefixes &= all(each.can_use_prefixes for each in found.values())
        self._weights = digest_of([(rank, each.weights) for rank, each in found.items()])

    def _add_to_handshake(self, original: Any, connector: Any) -> Any:
        """Before vLLM 0.35, `MultiConnector` passes on the metadata of only its first connector that has any."""
        metadata = original(connector)
        with contextlib.suppress(AttributeError):
            metadata.lanebreak = self.get_handshake_metadata()
        return metadata

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        # vLLM asks again once it has freed a request's blocks. LMCache forgets those only after a hit of its own.
        if (tracker := self.request_trackers.get(request.request_id)) and tracker.allocated_block_ids:
            tracker.num_lmcache_hit_tokens = tracker.num_lmcache_hit_tokens or 1
        tokens, is_later = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if tokens and self._is_stale(self.request_trackers[request.request_id].cache_salt):
            return 0, False
        return tokens, is_later

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        self._allocated.append(request)
        super().update_state_after_alloc(request, blocks, num_external_tokens)

    def request_finished(self, request: Any, block_ids: list[int]) -> Any:
        # LMCache needs one for `cached_token_stats`, even if the request was never scheduled.
        if request.request_id not in self.request_trackers:
            super()._get_or_create_request_tracker(request)
        will_report, params = super().request_finished(request, block_ids)
        if will_report and request.request_id in self._loading:
            self._cut_short.add(request.request_id)
        return will_report, params

    def update_connector_output(self, connector_output: Any) -> None:
        """vLLM frees an ended request at its first report, and dies of a second. Only the load's end may free it."""
        super().update_connector_output(connector_output)
        self._loading -= connector_output.finished_recving or set()
        if needless := self._cut_short & (connector_output.finished_sending or set()):
            self._cut_short -= needless
            connector_output.finished_sending -= needless

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        allocated, self._allocated = self._allocated, []
        self._loading |= {
            it.request_id for it in allocated if it.status == RequestStatus.WAITING_FOR_REMOTE_KVS
        }
        step = super().build_connector_meta(scheduler_output)
        step.lanebreak_adapters = {}
        for store in _stores(step):
            if adapter := self._adapters.get(_weights_in(store.cache_salt)):
                step.lanebreak_adapters[store.cache_salt] = adapter.lora_path, _state_of(adapter.lora_path)
            if self._is_stale(store.cache_salt):
                store.cache_salt = _salt_of_nobody()
        return step

    def wait_for_save(self) -> None:
        """The step that has just run may have loaded an adapter anew."""
        step, is_altered = self._get_connector_metadata(), self._changes.so_far()
        for store in _stores(step):
            path, state = step.lanebreak_adapters.get(store.cache_salt, (None, None))
            if is_altered or (path and _state_of(path) != state):
                store.cache_salt = _salt_of_nobody()
        super().wait_for_save()

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:
            tracker.cache_salt = self._salt(request)
            # Leaves vLLM's count of computed tokens to decide. LMCache's own includes hits that were never loaded.
            tracker.num_scheduled_tokens = -sys.maxsize
            _check_parameters(tracker)
        return tracker

    def _salt(self, request: Any) -> str:
        own: str = request.cache_salt or ""
        weights = self._weights_with(request.lora_request)
        # Tokens only stand in for embeddings, and LMCache knows media only by vLLM's names for them.
        has_unknown_input = request.prompt_embeds is not None or (
            request.mm_features and not self._are_media_hashed
        )
        if weights is None or has_unknown_input or not self._can_use_prefixes:
            return _salt_of_nobody()
        self._adapters[weights] = request.lora_request
        return f"{weights}-{digest_of(own)}"

    def _weights_with(self, adapter: Any) -> str | None:
        """`None` if the adapter is unknown."""
        self._changes.look_for_alterations()
        identity = self._changes.of_adapter(adapter)
        # Whatever a tag says: the engine may have either version, and what it stores outlasts both.
        if identity is None or (adapter and self._changes.was_replaced(adapter)):
            return None
        return digest_of([self._weights, identity, self._changes.era])

    def _is_stale(self, salt: str) -> bool:
        """A request keeps its salt, though the weights may be replaced while it waits or runs."""
        weights = _weights_in(salt)
        return weights != self._weights_with(self._adapters.get(weights))


def _check_parameters(tracker: Any) -> None:
    """A client writes a request's `lmcache.*` parameters, and LMCache trusts their types."""
    if tracker.max_offload_tokens is not None and not isinstance(tracker.max_offload_tokens, int):
        log.warning("a request's lmcache.max_offload_tokens is not an integer, so none of its KV is stored")
        tracker.max_offload_tokens = 0
    # Hints are the engine's own word to LMCache's server.
    for name in [name for name in tracker.request_configs or () if name.startswith("lmcache.hint.")]:
        del tracker.request_configs[name]


def _weights_in(salt: str) -> str:
    return salt.partition("-")[0]


def _salt_of_nobody() -> str:
    return secrets.token_hex(16)


def _stores(step: Any) -> list[Any]:
    return [each for each in step.requests if each.direction == "STORE"]


def _state_of(adapter_path: str) -> object:
    try:
        return adapter_state(adapter_path)
    except (Unidentified, OSError):
        return None


def _facts(config: Any) -> dict[str, object]:
    facts: dict[str, object] = {
        "vLLM's version": vllm.__version__,
        **model_facts(config),
        "the layers of each stage": os.getenv("VLLM_PP_LAYER_PARTITION"),
        "the device": config.device_config.device_type,
        "the attention backend": config.attention_config.backend,
    }
    for part, names in [(config.cache_config, _OF_THE_CACHE), (config.parallel_config, _OF_PARALLELISM)]:
        facts |= {name: getattr(part, name, None) for name in names}
    if has_draft_kv(config):
        facts |= {f"the draft's {name}": getattr(config.speculative_config, name) for name in _OF_DRAFTS}
    return facts
