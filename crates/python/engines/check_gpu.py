"""The vLLM connector's path for KV on a GPU, with endpoints on loopback. It needs PyTorch and a GPU, but not vLLM."""

import itertools
import random
import statistics
import time
from types import SimpleNamespace

import torch

import lanebreak
from lanebreak.errors import SetupError
from lanebreak.vllm._introductions import Introductions
from lanebreak.vllm._offer import Engine
from lanebreak.vllm._pools import HostPool, StagedPool, plan_reads
from lanebreak.vllm._scheduler import Scheduler
from lanebreak.vllm._tensors import Cuda, as_layers
from lanebreak.vllm._worker import Worker

# Llama 3 8B's, in the order that vLLM calls LBHNC: layers, blocks, heads, tokens, and K and V.
SHAPE = dict(L=32, B=1_024, H=8, N=16, C=256)
KEY, PORTS, REQUESTS = lanebreak.generate_key(), itertools.count(17_400, 16), itertools.count()


class Side:
    """One engine's scheduler and worker, on random KV."""

    def __init__(self, prefills, layout="LBHNC", dtype=torch.bfloat16, device="cuda"):
        # As in vLLM, the cache is made in inference mode.
        with torch.inference_mode():
            shape = [SHAPE[axis] * (dtype.itemsize if axis == "C" else 1) for axis in layout]
            memory = torch.randint(256, shape, dtype=torch.uint8, device="cuda").to(device)
            self.bytes = memory.permute([layout.index(axis) for axis in "LBHNC"])
            tensors = {f"layer {number}": layer.view(dtype) for number, layer in enumerate(self.bytes)}
            layers = as_layers(tensors, SHAPE["B"], layout)
            self.gpu = Cuda(layers) if device == "cuda" else None
        pool, engine = (
            StagedPool(self.gpu) if self.gpu else HostPool(layers),
            Engine("127.0.0.1", next(PORTS), 1),
        )
        self.scheduler = Scheduler(
            engine, "id", SHAPE["N"], Introductions({"key": KEY}), prefills=prefills, decodes=not prefills
        )
        source, destination = (pool, None) if prefills else (None, pool)
        self.worker = Worker(
            engine, 0, {}, source=source, destination=destination, lease_s=60, settings={"key": KEY}
        )
        self.step()

    def step(self):
        self.worker.obey(self.scheduler.secret, self.scheduler.take_orders())
        return self.worker.take_results()


def load(prefill, decode, there, here, meanwhile=lambda: time.sleep(0.000_5)):
    """Returns the seconds that it took."""
    tokens = len(there) * SHAPE["N"]
    request = SimpleNamespace(
        request_id=str(next(REQUESTS)),
        kv_transfer_params={"do_remote_decode": True},
        all_token_ids=[0] * tokens,
        **dict.fromkeys(["num_tokens", "num_prompt_tokens", "num_computed_tokens"], tokens),
        **dict.fromkeys(["lora_request", "cache_salt", "prompt_embeds", "prompt_is_token_ids"]),
        num_in_flight_tokens=0,
        mm_features=[],
    )
    request.kv_transfer_params = prefill.scheduler.finished(request, there, completed=True)
    decode.scheduler.arrived(request)
    decode.scheduler.allocated(request, here, tokens)
    began = time.monotonic()
    decode.gpu and decode.gpu.follow_the_model()
    while not (results := decode.step()).loaded:
        assert not results.failed
        prefill.step()
        meanwhile()
    return time.monotonic() - began


def some(blocks):
    return random.sample(range(SHAPE["B"]), blocks)


def check(prefill, decode, blocks, before=lambda here: None, **options):
    there, here, right = some(blocks), some(blocks), decode.bytes.clone()
    right[:, here] = prefill.bytes[:, there]
    torch.cuda.synchronize()
    before(here)
    load(prefill, decode, there, here, **options)
    # At once, and on a stream that waits for nothing: what has been reported must be there.
    with torch.cuda.stream(torch.cuda.Stream()):
        assert torch.equal(decode.bytes, right)
    torch.cuda.synchronize()
    assert torch.equal(decode.bytes, right)


def report_rates(prefill, decode):
    def gbps(seconds):
        median = statistics.median(seconds() for _ in range(9))
        return f"{prefill.bytes[:, :256].numel() * 8e-9 / median:.0f} Gbit/s ({1e3 * median:.0f} ms)"

    def copy_alone():
        began, blocks = time.monotonic(), some(256)
        for layers, places in plan_reads(prefill.gpu.page_bytes, len(blocks)):
            prefill.gpu.gather(layers, blocks[places.start : places.stop], 0)()
            decode.gpu.scatter(0, layers, blocks[places.start : places.stop])()
        return time.monotonic() - began

    hosts = Side(True, device="cpu"), Side(False, device="cpu")
    print(
        "4,096 tokens, 512 MiB, from GPU to GPU:", gbps(lambda: load(prefill, decode, some(256), some(256)))
    )
    print("  the same from host to host:", gbps(lambda: load(*hosts, some(256), some(256))))
    print("  the copies alone, one at a time:", gbps(copy_alone))


@torch.inference_mode()
def main():
    print(torch.cuda.get_device_name(), "with PyTorch", torch.__version__)
    for layout, dtype in itertools.product(
        ["LBHNC", "LBNHC", "BLHNC", "BLNHC"], [torch.bfloat16, torch.float8_e4m3fn]
    ):
        prefill, decode = Side(True, layout, dtype), Side(False, layout, dtype)
        for blocks in [1, 37, 700]:
            check(prefill, decode, blocks)
        prefill.worker.close(), decode.worker.close()
        print(f"ok: {layout} in {dtype} arrives exactly, and no other byte changes")
    for layout in ["LHBNC", "BHLNC"]:
        try:
            Side(True, layout)
        except SetupError as refusal:
            print("ok:", refusal)
        else:
            raise AssertionError(f"{layout} was not refused")

    prefill, decode = Side(True), Side(False)
    matrix = torch.randn(8_192, 8_192, dtype=torch.bfloat16, device="cuda")
    check(prefill, decode, 700, meanwhile=lambda: (matrix @ matrix).sum().item())
    print("ok: beside a model that keeps the GPU busy")

    def zero_late(here):
        index = torch.tensor(here, device="cuda")
        # Once before, since a kernel's first launch waits for the GPU.
        decode.bytes.index_fill_(1, index, 0)
        for _ in range(300):
            torch.mm(matrix, matrix)
        decode.bytes.index_fill_(1, index, 0)

    check(prefill, decode, 37, before=zero_late)
    follow, decode.gpu.follow_the_model = decode.gpu.follow_the_model, lambda: None
    try:
        check(prefill, decode, 37, before=zero_late)
    except AssertionError:
        print("ok: a load waits for the model's zeroing of its blocks, and is spoiled if it does not")
    else:
        raise AssertionError("the zeroing did not come late enough to show anything")
    decode.gpu.follow_the_model = follow
    report_rates(prefill, decode)


if __name__ == "__main__":
    main()
