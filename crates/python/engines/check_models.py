"""vLLM's own loader on small models of many architectures. Engines that differ only in their batches must agree."""

import os
import shutil
import tempfile
from pathlib import Path

import torch
import transformers
from safetensors.torch import load_file, save_file
from vllm.config import KVTransferConfig, set_current_vllm_config
from vllm.distributed import ensure_model_parallel_initialized, init_distributed_environment
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor.layers import rotary_embedding
from vllm.model_executor.model_loader import get_model

from lanebreak._plugins import _as_a_vllm_worker_starts
from lanebreak.vllm._layout import model_facts, weights_of

SMALL = dict(vocab_size=1_000, hidden_size=256, intermediate_size=512, num_hidden_layers=2, pad_token_id=0)
SMALL |= dict(num_attention_heads=4, num_key_value_heads=4, max_position_embeddings=1_024)
EXPERTS = dict(moe_intermediate_size=128, num_experts_per_tok=2)
# The first has experts, since the process's groups are made for it.
MODELS = [
    ("mixtral", {"num_local_experts": 4}, {}),
    ("qwen3_moe", EXPERTS | {"num_experts": 4}, {}),
    (
        "deepseek_v3",
        EXPERTS
        | {
            "n_routed_experts": 8,
            "topk_method": "noaux_tc",
            "n_group": 2,
            "topk_group": 1,
            "first_k_dense_replace": 1,
        },
        {},
    ),
    *((kind, {}, {}) for kind in ["llama", "qwen3", "gemma3_text", "phi3", "gpt2"]),
]


def identity(folder, data_parallel_rank=0, **settings):
    transfer = KVTransferConfig(
        kv_connector="LanebreakConnector", kv_connector_module_path="lanebreak.vllm", kv_role="kv_both"
    )
    settings |= dict(
        skip_tokenizer_init=True, enforce_eager=True, dtype="bfloat16", kv_transfer_config=transfer
    )
    config = EngineArgs(model=str(folder), **settings).create_engine_config()
    parallel = config.parallel_config
    parallel.data_parallel_rank = parallel.data_parallel_index = data_parallel_rank
    # The check has a network of its own.
    parallel._data_parallel_master_port_list = list(range(29_500, 29_505))
    # A new process would have none of these.
    rotary_embedding._ROPE_DICT.clear()
    with set_current_vllm_config(config):
        init_distributed_environment(1, 0, f"file://{folder.parent}/store", 0, "gloo")
        ensure_model_parallel_initialized(1, 1)
        _as_a_vllm_worker_starts(config)
        get_model(vllm_config=config)
    return weights_of(config)


def check(folder, kind, shape, settings):
    config = transformers.AutoConfig.for_model(kind, **SMALL | shape)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(model := folder / "model")
    shutil.copytree(model, copy := folder / "copy", dirs_exist_ok=True)
    first = identity(model, **settings)
    torch.rand(1)
    assert first == identity(copy, max_num_batched_tokens=1_536, max_num_seqs=7, **settings), kind
    tensors = load_file(model / "model.safetensors")
    name = max(tensors, key=lambda name: (".experts." in name, "mlp" in name, name))
    tensors[name].view(-1)[-1] += 1
    save_file(tensors, model / "model.safetensors", {"format": "pt"})
    assert first != identity(model, **settings), kind
    print(f"ok: {kind} {settings or ''} agrees with its copy, and not once {name} has changed", flush=True)


def check_media(folder):
    vision = dict(hidden_size=64, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2)
    vision |= dict(model_type="clip_vision_model", image_size=28, patch_size=14)
    config = transformers.LlavaConfig(text_config=SMALL | {"model_type": "llama"}, vision_config=vision)
    transformers.LlavaForConditionalGeneration(config).save_pretrained(model := folder / "media")
    assert identity(model, language_model_only=True) == identity(model, language_model_only=True)
    print("ok: engines that leave a model's encoder unloaded agree", flush=True)

    def facts(mean):
        transformers.CLIPImageProcessor(image_mean=[mean] * 3).save_pretrained(model)
        return model_facts(EngineArgs(model=str(model), skip_tokenizer_init=True).create_engine_config())

    assert facts(0.5) == facts(0.5) != facts(0.25)
    print("ok: engines whose files normalize images differently do not agree", flush=True)


if __name__ == "__main__":
    os.environ |= {"HF_HUB_OFFLINE": "1", "VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo"}
    with tempfile.TemporaryDirectory() as scratch:
        for case in MODELS:
            check(Path(scratch), *case)
        check_media(Path(scratch))
        # Last, since vLLM then changes Transformers' classes.
        check(Path(scratch), "llama", {}, {"model_impl": "transformers"})
