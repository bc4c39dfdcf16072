"""vLLM's own loader and groups, in one process for each data-parallel rank of a model with experts."""

import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import transformers
from check_models import EXPERTS, SMALL, identity
from safetensors.torch import load_file, save_file


def as_rank(rank, ranks, folders, is_expert_parallel):
    settings = dict(data_parallel_size=ranks, enable_expert_parallel=is_expert_parallel)
    return [identity(folder, rank, **settings) for folder in folders]


def check(folders, ranks, is_expert_parallel):
    """Returns the identity of the first model. The second differs only in what the last rank holds."""
    with ProcessPoolExecutor(ranks, get_context("spawn")) as processes:
        started = [
            processes.submit(as_rank, rank, ranks, folders, is_expert_parallel) for rank in range(ranks)
        ]
        found = {tuple(each.result()) for each in started}
    assert len(found) == 1, found
    first, changed = found.pop()
    assert first != changed
    how = "whole experts" if is_expert_parallel else "slices of experts"
    print(f"ok: {ranks} ranks with {how} agree, and each sees a change in the last one's", flush=True)
    return first


def main(scratch):
    config = transformers.AutoConfig.for_model("qwen3_moe", **SMALL | EXPERTS, num_experts=6)
    model = transformers.AutoModelForCausalLM.from_config(config)
    for folder in (folders := [scratch / "first", scratch / "changed"]):
        model.save_pretrained(folder)
    tensors = load_file(file := scratch / "changed/model.safetensors")
    tensors[max(name for name in tensors if ".experts." in name)].view(-1)[-1] += 1
    save_file(tensors, file, {"format": "pt"})
    assert check(folders, 2, True) == check(folders, 3, True)
    print("ok: engines agree though they spread their experts over two ranks and over three", flush=True)
    check(folders, 2, False)


if __name__ == "__main__":
    os.environ |= {"HF_HUB_OFFLINE": "1", "VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo"}
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
