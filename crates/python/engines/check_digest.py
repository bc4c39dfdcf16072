"""The digest of real PyTorch modules, and its speed. It needs PyTorch, Transformers and blake3, and uses any GPU."""

import resource
import statistics
import sys
import tempfile
import time
from pathlib import Path

import torch
from torch.testing._internal.two_tensor import TwoTensor
from transformers.dynamic_module_utils import get_class_from_dynamic_module

from lanebreak._digest import digest, zeroed_allocations

DEVICES = ["cpu", "cuda"] if torch.cuda.is_available() else ["cpu"]
TYPES = [torch.bfloat16, torch.float8_e4m3fn, torch.float4_e2m1fn_x2, torch.int32, torch.complex64]
OWN_CODE = "import torch\nfrom .helper import GAIN\nclass Own(torch.nn.Module): pass\n"


def model(*tensors):
    return torch.nn.ParameterList(torch.nn.Parameter(tensor, requires_grad=False) for tensor in tensors)


def of(*tensors):
    found = digest(model(*tensors))
    assert not found.unreadable
    return found.hex


def check_values():
    for dtype in TYPES:
        data = torch.randint(256, (3_000, 8_192), dtype=torch.uint8)
        same = {of(data.to(device).view(dtype)) for device in DEVICES}
        data[-1, -1] ^= 1
        assert len(same) == 1 and same.isdisjoint(of(data.to(device).view(dtype)) for device in DEVICES)
    for device in DEVICES:
        wide = torch.randn(3_000, 3_000, device=device)
        for view in [wide.T, wide[::2, 5:], wide[7, 7], wide[:1, 3], wide[0].expand(9, -1)]:
            assert of(view) == of(torch.empty(view.shape).copy_(view))
    print(f"ok: on {' and '.join(DEVICES)}, only the values count, and one bit tells them apart")


def check_other_tensors():
    ones = torch.ones(4, 4)
    assert of(TwoTensor(ones, ones)) == of(TwoTensor(ones, ones.clone())) != of(TwoTensor(ones, 2 * ones))
    for tensor in [ones.to("meta"), torch.empty(0), ones.to_sparse(), ones.to_mkldnn()]:
        assert digest(model(tensor)).unreadable == ("0",)
    assert digest(torch.nn.LazyLinear(4, bias=False)).unreadable == ("weight",)
    print("ok: a subclass is read by its inner tensors, and tensors that cannot be read are named")


def check_padding():
    def padded(device):
        torch.full((4_096,), time.time() % 1_000, device=device)
        tensor = torch.empty(4_096, device=device)
        tensor[:9] = 1
        return tensor

    for device in DEVICES:
        assert len({of(padded(device)) for _ in range(20)}) > 1, "no allocation held an earlier one's bytes"
        with zeroed_allocations():
            tensors = [padded(device) for _ in range(20)]
        assert len({of(tensor) for tensor in tensors}) == 1
    print("ok: padding that is never loaded is alike only because new tensors are zeroed")


def check_code():
    def with_gain(gain):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "modeling.py").write_text(OWN_CODE)
            Path(folder, "helper.py").write_text(f"GAIN = {gain}")
            return digest(get_class_from_dynamic_module("modeling.Own", folder)()).hex

    assert with_gain(1) == with_gain(1) != with_gain(2)
    print("ok: a model's own code counts, and its path does not")


def report_speed(gigabytes):
    """The tensors are as large as those of a Llama 3 8B's MLP."""
    for device in DEVICES:
        module = model(
            *(torch.ones(14_336, 4_096, dtype=torch.bfloat16, device=device) for _ in range(9 * gigabytes))
        )
        rates, peak_kib = [], resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        for _ in range(5):
            began = time.monotonic()
            rates.append(digest(module).hashed_bytes / 1e9 / (time.monotonic() - began))
        more_mib = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - peak_kib) // 1024
        spread = f"{min(rates):.1f} to {max(rates):.1f}"
        print(
            f"{device}: {statistics.median(rates):.1f} GB/s ({spread}), and the peak memory rose by {more_mib} MiB"
        )


if __name__ == "__main__":
    check_values()
    check_other_tensors()
    check_padding()
    check_code()
    report_speed(gigabytes=int(sys.argv[1]) if sys.argv[1:] else 2)
