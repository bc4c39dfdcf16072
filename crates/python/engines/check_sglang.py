"""Has SGLang's own factory load the backend, and its real host pools store and load pages. See `scripts/check-sglang`.

The engine itself does not run without a GPU.
"""

import contextlib
import json
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch
from sglang.srt.configs.load_config import LoadConfig
from sglang.srt.lora.lora import LoRAAdapter
from sglang.srt.managers.scheduler import Scheduler
from sglang.srt.managers.scheduler_components.weight_updater import SchedulerWeightUpdaterManager
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.mem_cache.storage import StorageBackendFactory
from sglang.srt.model_loader import loader
from sglang.srt.plugins import load_plugins
from sglang.srt.runtime_context import get_context
from transformers import PretrainedConfig

import lanebreak.sglang

GUIDE = Path(__file__).parents[3] / "docs/cache.md"
JSON = re.search(r"'(\{\"backend_name.*\})'", GUIDE.read_text())[1]
PAGE, PAGES, LAYERS = 64, 16, 4
LAYOUTS = {
    "MHA": ["layer_first", "page_first", "page_first_direct", "page_head"],
    "MLA": ["layer_first", "page_first", "page_first_direct"],
}
OTHER_KV = {
    "dtype": "float16",
    "json_model_override_args": '{"rope_theta": 5}',
    "inkling2_loop_num_passes": 3,
    "model_impl": "transformers",
    "context_length": 512,
}


def host_pool(kind, layout, seed, dtype=torch.bfloat16):
    """Full of random bytes."""
    shape = {"size": PAGE * PAGES, "page_size": PAGE, "dtype": dtype, "layer_num": LAYERS}
    shape |= {"device": "cpu", "enable_memory_saver": False}
    if kind == "MHA":
        device, host = MHATokenToKVPool(head_num=8, head_dim=128, **shape), MHATokenToKVPoolHost
    else:
        device, host = MLATokenToKVPool(kv_lora_rank=512, qk_rope_head_dim=64, **shape), MLATokenToKVPoolHost
    info, layers = device.get_device_pool_infos()[0].buffer_info, {"start_layer": 0, "end_layer": LAYERS}
    layers |= {"target_layer_num": LAYERS} if kind == "MLA" else {}
    pool = host(info, 2, 0, PAGE, layout, pin_memory=False, device_capacity_tokens=PAGE * PAGES, **layers)
    pool.kv_buffer.view(torch.uint8).random_(generator=torch.Generator().manual_seed(seed))
    return pool


def backend(address, pool, kind, rank=0):
    """From the very JSON that the guide gives."""
    given = json.loads(JSON)
    given |= {"servers": [address], "without_keys": True, "timeout": 2}
    config = HiCacheStorageConfig(
        rank, 2, 0, 1, 0, 1, kind == "MLA", False, pool.layout == "page_first", kind, extra_config=given
    )
    storage = StorageBackendFactory.create_backend("dynamic", config, pool)
    storage.register_mem_pool_host(pool)
    return contextlib.closing(storage)


def tokens(pages):
    return torch.cat([torch.arange(page * PAGE, (page + 1) * PAGE) for page in pages])


def contents(pool):
    """By the pool's own view of each page, which is not the one that the backend uses."""
    return [pool.get_data_page(page * PAGE).view(torch.uint8).clone() for page in range(2 * PAGES)]


def check(address, kind, layout):
    source, target = host_pool(kind, layout, seed=1), host_pool(kind, layout, seed=2)
    sources, targets = (torch.randperm(2 * PAGES)[:PAGES].tolist() for _ in range(2))
    keys, expected, originals = [f"{page:064x}" for page in range(PAGES)], contents(target), contents(source)
    with backend(address, source, kind) as writer, backend(address, target, kind) as reader:
        assert reader.batch_exists(keys) == 0, "pages of another layout were found"
        assert writer.batch_set_v1(keys, tokens(sources)) == [True] * PAGES
        assert reader.batch_exists([*keys[:5], "absent", *keys[5:]]) == 5
        hits = reader.batch_get_v1(["absent", *keys[1:]], tokens(targets))
    assert hits == [False] + [True] * (PAGES - 1)
    for old, new in zip(sources[1:], targets[1:], strict=True):
        assert not torch.equal(expected[new], originals[old])
        expected[new] = originals[old]
    assert all(map(torch.equal, contents(target), expected)), "a page is wrong, or another was touched"
    with backend(address, target, kind, rank=1) as other_rank:
        assert other_rank.batch_exists(keys) == (PAGES if kind == "MLA" else 0)
    print(f"{kind} {layout}: {PAGES - 1} pages of {len(originals[0])} bytes are byte-exact")


class Model(torch.nn.Module):
    """Its layer is packed as a quantized one is."""

    # Only SGLang's own models share without a tag.
    __module__ = "sglang.srt.models.stand_in"

    def __init__(self, config, **_):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.empty(1_000), requires_grad=False)
        self.quant_method = SimpleNamespace(process_weights_after_loading=Model.pack)

    def load_weights(self, weights):
        self.weight[:500] = dict(weights)["weight"]

    def pack(self):
        self.weight.data = torch.empty(0)


@contextlib.contextmanager
def engine(weight=1.0, adapter=1.0, **settings):
    """SGLang's own loaders build and load a small model and an adapter. Its scheduler only starts the plugin."""
    settings |= {"hicache_storage_backend": "dynamic", "hicache_storage_backend_extra_config": JSON}
    config = mock.MagicMock(hf_config=PretrainedConfig(num_hidden_layers=1))
    one_rank = SimpleNamespace(world_group=SimpleNamespace(all_gather_object=lambda share: [share]))
    tensors = [
        ("base_model.model.model.layers.0.self_attn.o_proj.lora_A.weight", torch.full((8, 8), adapter))
    ]
    with (
        get_context().override_server_args(**settings),
        mock.patch.object(lanebreak.sglang, "_WEIGHTS", lanebreak.sglang._Weights()),
        mock.patch.object(lanebreak.sglang, "get_parallel", lambda: one_rank),
        mock.patch.object(loader, "get_model_architecture", lambda _: (Model, "Model")),
        mock.patch.object(loader.DefaultModelLoader, "_get_weights_iterator", lambda *_: tensors),
    ):
        with contextlib.suppress(Exception):
            Scheduler(None, None)
        model = loader._initialize_model(config, LoadConfig())
        loader.DefaultModelLoader.load_weights_and_postprocess(
            model, [("weight", weight)], torch.device("cpu")
        )
        assert not model.weight.numel()
        lora = SimpleNamespace(
            hf_config={"peft_type": "lora"}, lora_alpha=8, r=8, path="adapter", target_modules=["o_proj"]
        )
        tuned = LoRAAdapter("tuned", lora, config.hf_config, LoadConfig(), None, model)
        tuned.initialize_weights()
        yield


def check_engines(address):
    """Settings are published as an engine does it, so one that SGLang has renamed fails here."""
    pool = host_pool("MHA", "page_first", seed=3)
    load_plugins()

    def finds_then_stores(**settings):
        with engine(**settings), backend(address, pool, "MHA") as storage:
            found = storage.exists("page")
            assert storage.batch_set_v1(["page"], tokens([0])) == [True]
            return found

    assert not finds_then_stores() and finds_then_stores(model_path="copy", revision="another")
    assert not finds_then_stores(weight=2.0) and not finds_then_stores(adapter=2.0)
    print("equal weights share whatever their path, and other weights or another adapter at one path do not")

    for name, value in OTHER_KV.items():
        assert not finds_then_stores(**{name: value}), f"pages were shared despite {name}"
    print(f"{len(OTHER_KV)} settings each keep an engine's pages apart")

    # The pool stores both as bytes.
    for name, dtype in {"fp8_e5m2": torch.float8_e5m2, "fp8_e4m3": torch.float8_e4m3fn}.items():
        pool = host_pool("MHA", "page_first", seed=3, dtype=dtype)
        assert not finds_then_stores(kv_cache_dtype=name), f"pages in {name} were taken from another type"
    print("so do the two types of FP8")

    assert not any(finds_then_stores(weight_cache_mode="client") for _ in range(2))
    with engine(), backend(address, pool, "MHA") as storage:
        assert storage.batch_set_v1(["page"], tokens([0])) == [True]
        with SchedulerWeightUpdaterManager._observe_weight_load(
            SimpleNamespace(metrics_collector=None), "disk"
        ):
            assert not storage.exists("page")
    with engine(), backend(address, pool, "MHA") as storage:
        assert storage.exists("page")
        # The backend hears of the call before SGLang fails for want of a scheduler.
        with contextlib.suppress(AttributeError):
            SchedulerWeightUpdaterManager.release_memory_occupation(None, SimpleNamespace(tags=None))
        assert not storage.exists("page")
    print("and so do weights that are unknown, or have been updated or released")


def main():
    command = [sys.executable, "-m", "lanebreak", "cache", "--no-key", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            address = next(line for line in server.stderr if line.startswith("listening on")).split()[-1]
            torch.manual_seed(0)
            torch.set_num_threads(1)
            for kind, layouts in LAYOUTS.items():
                for layout in layouts:
                    check(address, kind, layout)
            check_engines(address)
        finally:
            server.terminate()


if __name__ == "__main__":
    main()
