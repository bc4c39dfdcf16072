"""LMCache's connector for vLLM, with keys that hold all that decides their KV.

LMCache's own keys hold the model's name, the rank, the tokens and a salt. This adds the engine's settings and weights
to the name, and a request's adapter and embeddings to the salt. `lanebreak.lmcache` shares no key that lacks the first.
"""

import hashlib
import os
import secrets
from dataclasses import dataclass
from typing import Any

import vllm
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorHandshakeMetadata, KVConnectorRole
from vllm.v1.executor.abstract import Executor

from .._weights import Unidentified
from ..lmcache import with_settings
from ._changes import Changes, adapter_state
from ._layout import model_facts, weights_of, weights_tag
from ._start import note_files_at_each_start

_OF_THE_CACHE = """cache_dtype kv_cache_dtype_skip_layers kv_cache_layout kv_sharing_fast_prefill block_size
mamba_cache_dtype mamba_ssm_cache_dtype mamba_cache_mode""".split()
# LMCache counts all ranks alike, whether they hold some of the heads or some of the layers.
_OF_PARALLELISM = """tensor_parallel_size pipeline_parallel_size decode_context_parallel_size
prefill_context_parallel_size""".split()
_OF_DRAFTS = ["method", "model", "revision", "quantization"]
# Begins each salt that is made here, so that a client cannot give one of those as its own.
_SALT_MARK = "lanebreak-"

note_files_at_each_start(Executor)


@dataclass
class ModelName(KVConnectorHandshakeMetadata):
    name: str


class LanebreakLMCacheConnector(LMCacheMPConnector):
    """It takes the settings of `LMCacheMPConnector`."""

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._adapter = self.scheduler_adapter if role == KVConnectorRole.SCHEDULER else self.worker_adapter
        self._adapter.model_name = with_settings(self._adapter.model_name, _facts(vllm_config))
        self._changes = Changes(weights_tag(vllm_config))
        # By the part of a salt that names the weights.
        self._adapters: dict[str, Any] = {}
        if role == KVConnectorRole.SCHEDULER:
            # Late, since it imports the connectors.
            from vllm.v1.engine.core import EngineCore

            self._changes.follow(EngineCore)

    def reset_cache(self) -> Any:
        """The engine may have new weights, and LMCache clears only its own memory. So it shares no more."""
        self._changes.begin_era("its cache has been reset")
        return super().reset_cache()

    def get_handshake_metadata(self) -> ModelName:
        """Some models change their configuration as they are built, which a scheduler in another process misses."""
        return ModelName(self._adapter.model_name)

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], object]) -> None:
        # Under `MultiConnector` it may be another connector's.
        if isinstance(first := metadata.get((0, 0)), ModelName):
            self._adapter.model_name = first.name

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> Any:
        tokens, is_later = super().get_num_new_matched_tokens(request, num_computed_tokens)
        if tokens and self._is_stale(self.request_trackers[request.request_id].cache_salt):
            return 0, False
        return tokens, is_later

    def build_connector_meta(self, scheduler_output: Any) -> Any:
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
        step = self._get_connector_metadata()
        for store in _stores(step):
            path, state = step.lanebreak_adapters.get(store.cache_salt, (None, None))
            if path and _state_of(path) != state:
                store.cache_salt = _salt_of_nobody()
        super().wait_for_save()

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:
            tracker.cache_salt = self._salt(request)
        return tracker

    def _salt(self, request: Any) -> str:
        own: str = request.cache_salt or ""
        weights = self._weights_with(request.lora_request)
        # Tokens only stand in for embeddings.
        if weights is None or request.prompt_embeds is not None:
            return _salt_of_nobody()
        self._adapters[weights] = request.lora_request
        if weights or own.startswith(_SALT_MARK):
            return f"{_SALT_MARK}{weights}-{hashlib.sha256(repr(own).encode()).hexdigest()}"
        return own

    def _weights_with(self, adapter: Any) -> str | None:
        """Empty for those that the model's name stands for, and `None` for unknown ones."""
        identity = self._changes.of_adapter(adapter)
        # Whatever a tag says: the engine may have either version, and what it stores outlasts both.
        if identity is None or (adapter and self._changes.was_replaced(adapter)):
            return None
        both = identity + self._changes.era
        return both and hashlib.sha256(both.encode()).hexdigest()[:32]

    def _is_stale(self, salt: str) -> bool:
        """A request keeps its salt, though the weights may be replaced while it waits or runs."""
        weights = _weights_in(salt)
        return weights != self._weights_with(self._adapters.get(weights))


def _weights_in(salt: str) -> str:
    return salt.split("-")[1] if salt.startswith(_SALT_MARK) else ""


def _salt_of_nobody() -> str:
    return _SALT_MARK + secrets.token_hex(16)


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
        "use_non_causal": config.attention_config.use_non_causal,
    }
    for part, names in [(config.cache_config, _OF_THE_CACHE), (config.parallel_config, _OF_PARALLELISM)]:
        facts |= {name: getattr(part, name) for name in names}
    if (drafts := config.speculative_config) and drafts.uses_draft_kv_cache():
        facts |= {f"the draft's {name}": getattr(drafts, name) for name in _OF_DRAFTS}
        facts["the draft's weights"] = weights_of(drafts.draft_model_config, config, drafts.draft_load_config)
    return facts
