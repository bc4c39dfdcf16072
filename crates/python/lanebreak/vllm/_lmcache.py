"""LMCache's connector for vLLM, with keys that hold all that decides their KV.

LMCache's own keys hold the model's name, the rank, the tokens and a salt. This adds the engine's settings and weights
to the name, and a request's adapter and embeddings to the salt. `lanebreak.lmcache` shares no key that lacks the first.
"""

import hashlib
import secrets
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import vllm
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorHandshakeMetadata, KVConnectorRole

from .._weights import weights_digest
from ..lmcache import with_settings
from ._layout import model_facts

_OF_THE_CACHE = """cache_dtype kv_cache_dtype_skip_layers kv_cache_layout kv_sharing_fast_prefill block_size
mamba_cache_dtype mamba_ssm_cache_dtype mamba_cache_mode""".split()
# LMCache counts all ranks alike, whether they hold some of the heads or some of the layers.
_OF_PARALLELISM = """tensor_parallel_size pipeline_parallel_size decode_context_parallel_size
prefill_context_parallel_size""".split()
_OF_DRAFTS = ["method", "model", "revision", "quantization"]
# Begins each salt that is made here, so that a client cannot give one of those as its own.
_SALT_MARK = "lanebreak-"
_REMEMBERED_ADAPTERS = 65_536


@dataclass
class ModelName(KVConnectorHandshakeMetadata):
    name: str


class LanebreakLMCacheConnector(LMCacheMPConnector):
    """It takes the settings of `LMCacheMPConnector`."""

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._adapter = self.scheduler_adapter if role == KVConnectorRole.SCHEDULER else self.worker_adapter
        self._adapter.model_name = with_settings(self._adapter.model_name, _facts(vllm_config))
        self._era = ""
        # By the number that vLLM gives an adapter as it loads it, since its files may change afterwards.
        self._loaded_weights = lru_cache(_REMEMBERED_ADAPTERS)(lambda _number, path: weights_digest(path))

    def reset_cache(self) -> Any:
        """The engine may have new weights, and LMCache clears only its own memory. So it shares no more."""
        self._era = secrets.token_hex(16)
        return super().reset_cache()

    def get_handshake_metadata(self) -> ModelName:
        """Some models change their configuration as they are built, which a scheduler in another process misses."""
        return ModelName(self._adapter.model_name)

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], object]) -> None:
        # Under `MultiConnector` it may be another connector's.
        if isinstance(first := metadata.get((0, 0)), ModelName):
            self._adapter.model_name = first.name

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:
            tracker.cache_salt = self._salt(request)
        return tracker

    def _salt(self, request: Any) -> str:
        if request.prompt_embeds is not None:
            # Its tokens only stand in for the embeddings, so it shares with nobody.
            return secrets.token_hex(16)
        own: str = request.cache_salt or ""
        adapter = request.lora_request and self._identity(request.lora_request)
        if adapter or self._era or own.startswith(_SALT_MARK):
            return _SALT_MARK + hashlib.sha256(repr([own, adapter, self._era]).encode()).hexdigest()
        return own

    def _identity(self, adapter: Any) -> list[str]:
        number, path = adapter.lora_int_id, adapter.lora_path
        weights = weights_digest(path) if adapter.load_inplace else self._loaded_weights(number, path)
        return [adapter.lora_name, path, weights]


def _facts(config: Any) -> dict[str, object]:
    facts: dict[str, object] = {
        "vLLM's version": vllm.__version__,
        **model_facts(config),
        "random weights": config.load_config.load_format == "dummy",
        "the device": config.device_config.device_type,
        "the attention backend": config.attention_config.backend,
        "use_non_causal": config.attention_config.use_non_causal,
    }
    for part, names in [(config.cache_config, _OF_THE_CACHE), (config.parallel_config, _OF_PARALLELISM)]:
        facts |= {name: getattr(part, name) for name in names}
    if (drafts := config.speculative_config) and drafts.uses_draft_kv_cache():
        facts |= {f"the draft's {name}": getattr(drafts, name) for name in _OF_DRAFTS}
        facts["the draft's weights"] = weights_digest(drafts.model)
    return facts
