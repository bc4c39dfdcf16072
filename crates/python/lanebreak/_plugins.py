"""Shows `_weights` each model that an engine loads. The engine builds its connectors only afterwards.

vLLM and SGLang run these in each of their processes, by the package's entry points, whether or not they use Lanebreak.
So nothing here may fail an engine, or touch the loader of one that is not set to use a connector of ours.
"""

import contextlib
import functools
import importlib
import sys
from collections.abc import Callable
from typing import Any

from ._weights import LOADED, watch, wrap


def in_vllm() -> None:
    with contextlib.suppress(Exception):
        from vllm.v1.worker.worker_base import WorkerBase

        watch(WorkerBase, "__init__", _as_a_vllm_worker_starts)
    # `MultiConnector` finds a connector's class by its name alone, when it reports statistics.
    with contextlib.suppress(Exception):
        from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

        for name in ["LanebreakConnector", "LanebreakLMCacheConnector"]:
            KVConnectorFactory.register_connector(name, "lanebreak.vllm", name)


def in_sglang() -> None:
    """Only a scheduler's process loads weights, and it has imported this by now."""
    with contextlib.suppress(KeyError, AttributeError):
        scheduler = sys.modules["sglang.srt.managers.scheduler"].Scheduler
        watch(scheduler, "__init__", _as_an_sglang_scheduler_starts)


def shares_experts(vllm_config: Any) -> bool:
    """Whether the engine's experts are spread over data-parallel engines."""
    return bool(vllm_config.parallel_config.data_parallel_size > 1 and vllm_config.model_config.is_moe)


def _as_a_vllm_worker_starts(vllm_config: Any = None, *_: object, **__: object) -> None:
    # A process may run one engine after another.
    LOADED.forget()
    with contextlib.suppress(Exception):
        if "lanebreak" in repr(vllm_config.kv_transfer_config).lower():
            _follow_vllm(importlib.import_module("vllm.model_executor.model_loader.base_loader"))
            LOADED.start(shares_experts(vllm_config))


@functools.cache
def _follow_vllm(loader: object) -> None:
    def build(original: Callable[..., Any], vllm_config: Any, **more: Any) -> Any:
        config = more.get("model_config") or vllm_config.model_config
        return LOADED.build(lambda: original(vllm_config, **more), config, vllm_config.quant_config)

    wrap(loader, "initialize_model", build)
    wrap(loader, "process_weights_after_loading", _read_before_packing)


def _as_an_sglang_scheduler_starts(*_: object, **__: object) -> None:
    with contextlib.suppress(Exception):
        memory = sys.modules["sglang.srt.runtime_context"].get_context().config_bag("memory")
        # Its JSON may be in a file, which is named after an `@`.
        given = str(memory.hicache_storage_backend_extra_config).lower()
        if memory.hicache_storage_backend == "dynamic" and ("lanebreak" in given or given.startswith("@")):
            modules = ["model_loader.loader", "model_executor.model_runner", "lora.lora"]
            _follow_sglang(*(importlib.import_module(f"sglang.srt.{name}") for name in modules))
            LOADED.start()


@functools.cache
def _follow_sglang(loader: Any, runner: Any, lora: Any) -> None:
    def build(
        original: Callable[..., Any], model_config: Any, load_config: Any, quant_config: Any = None
    ) -> Any:
        return LOADED.build(
            lambda: original(model_config, load_config, quant_config), model_config, quant_config
        )

    def load_model(original: Callable[..., Any], self: Any) -> Any:
        result = original(self)
        LOADED.use(self.model)
        return result

    def load_adapter(original: Callable[..., Any], self: Any) -> None:
        original(self)
        LOADED.use(self, is_readable=True)

    wrap(loader, "_initialize_model", build)
    wrap(loader.DefaultModelLoader, "postprocess_weights", _read_before_packing)
    wrap(runner.ModelRunner, "load_model", load_model)
    wrap(lora.LoRAAdapter, "initialize_weights", load_adapter)


def _read_before_packing(original: Callable[..., Any], model: Any, *arguments: Any, **keywords: Any) -> Any:
    LOADED.read(model)
    return original(model, *arguments, **keywords)
