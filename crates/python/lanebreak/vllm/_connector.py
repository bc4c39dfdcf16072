"""vLLM's connector interface, put in the terms of `Scheduler` and `Worker`. vLLM makes one connector for each."""

import hashlib
import secrets
import socket
from dataclasses import dataclass
from typing import Any

import vllm
from vllm import envs
from vllm.distributed import get_tensor_model_parallel_rank
from vllm.distributed.kv_transfer.kv_connector.utils import get_current_attn_backends
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorRole,
    KVConnectorTransferResults,
)
from vllm.v1.metrics.cache_hit_source import CacheHitSource
from vllm.v1.request import RequestStatus

from .._weights import wrap
from ._changes import Changes
from ._introductions import Introductions
from ._layout import Layout, check_engine, model_facts, unsupported, weights_of, weights_tag
from ._media import are_media_hashed
from ._offer import PORTS_PER_RANK, Engine
from ._pools import HostPool, Pool, StagedPool
from ._scheduler import Load, Order, Scheduler, log
from ._tensors import Cuda, as_layers
from ._versions import block_groups
from ._worker import Worker

# NixlConnector's.
DEFAULT_LEASE_S = 30
_WEIGHTS = "the identity of the weights"


@dataclass(repr=False)
class Orders(KVConnectorMetadata):
    secret: bytes
    orders: list[Order]


@dataclass
class Placement(KVConnectorHandshakeMetadata):
    host: str


def _with_recomputing(original: Any, scheduler: Any, *arguments: object, **keywords: object) -> Any:
    """`MultiConnector` gives each connector a copy of the settings, which vLLM's scheduler never reads."""
    scheduler.recompute_kv_load_failures = True
    return original(scheduler, *arguments, **keywords)


class LanebreakConnector(KVConnectorBase_V1):
    """Decode engines read their prompts' KV from prefill engines. It takes NixlConnector's `kv_transfer_params`."""

    _cache_hit_source = CacheHitSource.P2P

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        check_engine(vllm_config, kv_cache_config)
        transfer, parallel = vllm_config.kv_transfer_config, vllm_config.parallel_config
        self._config, self._cache, self._extra = (
            vllm_config,
            kv_cache_config,
            transfer.kv_connector_extra_config,
        )
        self._prefills, self._decodes = transfer.is_kv_producer, transfer.is_kv_consumer
        self._block_tokens = block_groups(kv_cache_config)[0].block_tokens
        ranks = parallel.tensor_parallel_size
        port = envs.VLLM_NIXL_SIDE_CHANNEL_PORT + parallel.data_parallel_index * ranks * PORTS_PER_RANK
        self._engine = Engine(envs.VLLM_NIXL_SIDE_CHANNEL_HOST, port, ranks)
        self._worker: Worker | None = None
        self._receiving_gpu: Cuda | None = None
        self._changes = Changes(weights_tag(vllm_config))
        self._is_scheduler = role == KVConnectorRole.SCHEDULER
        if self._is_scheduler:
            # Late, since it imports the connectors.
            from vllm.v1.core.sched.scheduler import Scheduler as EngineScheduler
            from vllm.v1.engine.core import EngineCore

            self._changes.follow(EngineCore)
            self._scheduler = Scheduler(
                self._engine,
                transfer.engine_id,
                self._block_tokens,
                Introductions(self._extra.get("lanebreak", {}), self._extra.get("prefill_hosts", [])),
                prefills=self._prefills,
                decodes=self._decodes,
                weights_for=self._weights_for,
                are_media_hashed=are_media_hashed(vllm_config),
            )
            # vLLM's default is to fail the request, and a default cannot be told from a choice.
            if self._extra.get("recompute", True):
                transfer.kv_load_failure_policy = "recompute"
                wrap(EngineScheduler, "add_request", _with_recomputing)
            log.info("kv_load_failure_policy is %r", transfer.kv_load_failure_policy)
        else:
            self._weights = weights_of(vllm_config)

    # In the scheduler.

    def set_xfer_handshake_metadata(self, metadata: dict[int, Placement]) -> None:
        if self._prefills and len(hosts := {placement.host for placement in metadata.values()}) > 1:
            raise unsupported(f"a prefill engine whose tensor parallelism spans hosts: {sorted(hosts)}")

    def on_new_request(self, request: Any) -> None:
        # A worker loads an adapter for any request, and keeps it for those that transfer KV.
        self._changes.of_adapter(request.lora_request)
        self._scheduler.arrived(request)

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int, bool]:
        tokens = self._scheduler.tokens_to_load(request, num_computed_tokens)
        return tokens, tokens > 0

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        block_ids = blocks.get_block_ids()[0] if num_external_tokens else []
        self._scheduler.allocated(request, block_ids, num_external_tokens)

    def request_finished(self, request: Any, block_ids: list[int]) -> tuple[bool, dict[str, Any] | None]:
        completed = request.status in (RequestStatus.FINISHED_LENGTH_CAPPED, RequestStatus.FINISHED_STOPPED)
        params = self._scheduler.finished(request, block_ids, completed=completed)
        return params is not None, params

    def build_connector_meta(self, scheduler_output: Any) -> Orders:
        return Orders(self._scheduler.secret, self._scheduler.take_orders())

    def _weights_for(self, request: Any) -> str:
        changes, adapter = self._changes.so_far(), self._changes.of_adapter(request.lora_request)
        return secrets.token_hex(16) if adapter is None else adapter + changes

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        tensors = dict(sorted(kv_caches.items()))
        layers = as_layers(tensors, self._cache.num_blocks, self._cache.kv_cache_layout)
        source: Pool | None = None
        destination: Pool | None = None
        device = next(iter(tensors.values())).device.type
        if device == "cpu":
            source = HostPool(layers) if self._prefills else None
            destination = HostPool(layers) if self._decodes else None
        elif device == "cuda":
            # Each way has its own buffers, so that two engines that read from each other cannot deadlock.
            source = StagedPool(Cuda(layers)) if self._prefills else None
            if self._decodes:
                self._receiving_gpu = Cuda(layers)
                destination = StagedPool(self._receiving_gpu)
        else:
            raise unsupported(f"a KV cache on the device {device!r}")
        self._worker = Worker(
            self._engine,
            get_tensor_model_parallel_rank(),
            self._layout(tensors),
            source=source,
            destination=destination,
            lease_s=self._extra.get("kv_lease_duration", DEFAULT_LEASE_S),
            settings=self._extra.get("lanebreak", {}),
            data_parallel_index=self._config.parallel_config.data_parallel_index,
        )

    def get_handshake_metadata(self) -> Placement:
        return Placement(socket.gethostname())

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        assert self._worker
        step = self._get_connector_metadata()
        # Its scheduler may be in another process, and then sees no trainer.
        if changes := self._changes.so_far():
            self._worker.amend_layout(_WEIGHTS, f"{self._weights}, altered: {changes}")
        if self._receiving_gpu and any(isinstance(order, Load) for order in step.orders):
            self._receiving_gpu.follow_the_model()
        self._worker.obey(step.secret, step.orders)

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        assert self._worker
        results = self._worker.take_results()
        return KVConnectorTransferResults(
            finished_sending=results.released,
            finished_recving=results.loaded | results.failed,
            failed_recving=results.failed,
        )

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only after its whole load."""

    def save_kv_layer(self, layer_name: str, kv_layer: Any, attn_metadata: Any, **kwargs: Any) -> None:
        """Blocks are read where they lie."""

    def wait_for_save(self) -> None:
        """Blocks are read where they lie."""

    def shutdown(self) -> None:
        if self._worker:
            self._worker.close()
        if self._is_scheduler:
            self._scheduler.close()

    def _layout(self, tensors: dict[str, Any]) -> Layout:
        first = next(iter(tensors.values()))
        pages = [
            (name, tensor.dtype, tensor.shape[1:], tensor.stride()[1:]) for name, tensor in tensors.items()
        ]
        facts = {
            "vLLM's version": vllm.__version__,
            **model_facts(self._config),
            _WEIGHTS: self._weights,
            "kv_cache_dtype": self._config.cache_config.cache_dtype,
            "block_size": self._block_tokens,
            "tensor_parallel_size": self._engine.ranks,
            "the attention backend": [
                backend.get_name() for backend in get_current_attn_backends(self._config)
            ],
            "the KV cache layout": self._cache.kv_cache_layout,
            "the device": first.device.type,
            "the hash of all layers' shapes": hashlib.sha256(repr(pages).encode()).hexdigest()[:16],
        }
        return {name: str(fact) for name, fact in facts.items()}
