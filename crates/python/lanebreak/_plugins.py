"""Looks at a model's files before an engine loads them. It builds its connectors only afterwards.

vLLM and SGLang run these in each of their processes, by the package's entry points, whether or not they use Lanebreak.
So nothing here may fail an engine, or read the files of one that is not set to use a connector of ours.
"""

import contextlib
import sys
from typing import Any

from ._weights import BEFORE_LOADING, watch

# The settings of SGLang's that name more files to load.
SGLANGS_OTHER_FILES = ["decrypted_config_file", "quantization_param_path", "modelopt_checkpoint_restore_path"]


def in_vllm() -> None:
    with contextlib.suppress(Exception):
        from vllm.v1.worker.worker_base import WorkerBase

        watch(WorkerBase, "__init__", _as_a_vllm_worker_starts)
        # A process with no worker loads nothing.
        BEFORE_LOADING.is_seen = True


def in_sglang() -> None:
    """Only a scheduler's process loads weights, and it has imported this by now."""
    with contextlib.suppress(KeyError, AttributeError):
        scheduler = sys.modules["sglang.srt.managers.scheduler"].Scheduler
        watch(scheduler, "__init__", _as_an_sglang_scheduler_starts)


def _as_a_vllm_worker_starts(vllm_config: Any = None, *_: object, **__: object) -> None:
    BEFORE_LOADING.is_seen = False
    with contextlib.suppress(Exception):
        if "lanebreak" not in repr(vllm_config.kv_transfer_config).lower():
            return
        models = [(vllm_config.model_config, vllm_config.load_config)]
        if (drafts := vllm_config.speculative_config) and drafts.uses_draft_kv_cache():
            models.append((drafts.draft_model_config, drafts.draft_load_config or vllm_config.load_config))
        for model, loading in models:
            BEFORE_LOADING.look_at(model.model_weights or model.model, model.revision, loading.download_dir)
        BEFORE_LOADING.is_seen = True


def _as_an_sglang_scheduler_starts(*_: object, **__: object) -> None:
    with contextlib.suppress(Exception):
        settings = sys.modules["sglang.srt.runtime_context"].get_context().config_bag
        model, memory = settings("model"), settings("memory")
        # Its JSON may be in a file, which is named after an `@`.
        given = str(memory.hicache_storage_backend_extra_config).lower()
        if memory.hicache_storage_backend != "dynamic" or not ("lanebreak" in given or given.startswith("@")):
            return
        BEFORE_LOADING.look_at(model.model_path, model.revision, model.download_dir)
        adapters = [adapter.lora_path for adapter in settings("lora").lora_paths or []]
        for path in filter(None, [*adapters, *(getattr(model, name) for name in SGLANGS_OTHER_FILES)]):
            BEFORE_LOADING.look_at(path, None, model.download_dir)
        BEFORE_LOADING.is_seen = True
