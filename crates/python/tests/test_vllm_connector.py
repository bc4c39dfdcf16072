"""The modules of the vLLM connector that import vLLM or PyTorch, on stand-ins for those."""

import importlib
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy
import pytest

from lanebreak.vllm._layout import differences
from lanebreak.vllm._pools import Layer

ABSENT = """torch vllm vllm.distributed vllm.distributed.kv_transfer.kv_connector.utils
vllm.distributed.kv_transfer.kv_connector.v1.base vllm.v1.metrics.cache_hit_source vllm.v1.request""".split()


@pytest.fixture
def load(monkeypatch):
    stand_in = MagicMock(__version__="0.32.0", KVConnectorBase_V1=object, KVConnectorMetadata=object)
    stand_in.KVConnectorHandshakeMetadata = object
    for name in ABSENT:
        monkeypatch.setitem(sys.modules, name, stand_in)
    yield lambda name: importlib.import_module(f"lanebreak.vllm.{name}")
    for name in ["_connector", "_tensors"]:
        sys.modules.pop(f"lanebreak.vllm.{name}", None)


class Unset(SimpleNamespace):
    def __getattr__(self, _):
        return None


def layout(load, hf=(), media=(), lora=None, **model):
    hf = {"rope_parameters": {"rope_type": "default", "rope_theta": 10_000}} | dict(hf)
    model = Unset(**model, hf_config=SimpleNamespace(to_dict=hf.copy), multimodal_config=Unset(**dict(media)))
    connector = object.__new__(load("_connector").LanebreakConnector)
    connector._config = Unset(model_config=model, cache_config=Unset(), lora_config=lora)
    connector._block_tokens, connector._engine, connector._cache = 16, Unset(), Unset()
    return connector._layout({"layer": Unset(shape=(1, 2), stride=lambda: (2, 1), device=Unset())})


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ({"hf": {"rope_parameters": {"rope_type": "yarn", "rope_theta": 10_000}}}, "rope_parameters"),
        ({"hf": {"text_config": {"many": list(range(10_000))}}}, "text_config"),
        ({"max_model_len": 131_072}, "max_model_len"),
        ({"disable_sliding_window": True}, "disable_sliding_window"),
        ({"code_revision": "main"}, "code_revision"),
        ({"media": {"mm_processor_kwargs": {"do_normalize": False}}}, "mm_processor_kwargs"),
        ({"lora": Unset(target_modules=["q_proj"])}, "target_modules"),
    ],
)
def test_engines_differ_by_name_in_each_setting_that_decides_the_kv(load, change, name):
    said = differences(layout(load), layout(load, **change))
    assert name in said and len(said) < 300


def test_engines_agree_despite_what_does_not_decide_the_kv(load):
    reordered = {"rope_parameters": {"rope_theta": 10_000, "rope_type": "default"}}
    other = layout(load, reordered | {"transformers_version": "5"}, lora=Unset(max_loras=4), seed=1)
    assert differences(layout(load), other) == ""


def test_engines_differ_in_the_commit_that_one_revision_stood_for(load):
    class ResolvedRevision(str):
        """As `huggingface_hub` gives it."""

    old, new = ResolvedRevision("main"), ResolvedRevision("main")
    old.resolved, new.resolved = "0ld", "n3w"
    assert "revision" in differences(layout(load, revision=old), layout(load, revision=new))


@pytest.mark.parametrize(
    ("name", "changed"),
    [
        pytest.param("model.safetensors", slice(3_000_000, 3_040_000), id="a tensor"),
        pytest.param("model.safetensors", slice(3_010_000, 3_010_002), id="a weight"),
        pytest.param(
            "part/model.safetensors",
            slice(3_000_000, 3_040_000),
            id="a folder further down",
            marks=pytest.mark.xfail(
                reason="bug-engines-share-kv-across-a-small-change-of-weights",
                strict=True,
                raises=AssertionError,
            ),
        ),
    ],
)
def test_engines_differ_in_the_weights_that_one_path_held(load, tmp_path, name, changed):
    def with_weights():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(weights)
        return layout(load, model=str(tmp_path))

    weights = numpy.zeros(8_000_000, numpy.uint8)
    before = with_weights()
    (tmp_path / "README.md").touch()
    assert differences(before, with_weights()) == ""
    weights[changed] = 1
    assert "weights" in differences(before, with_weights())


def test_engines_agree_whatever_else_lies_beside_their_weights(load, tmp_path):
    (tmp_path / "model.safetensors").write_bytes(b"weights")
    before = layout(load, model=str(tmp_path))
    (tmp_path / "optimizer.pt").write_bytes(b"moments")
    (tmp_path / "folder.bin").mkdir()
    os.mkfifo(tmp_path / "pipe.bin")
    for name, target in [("dangling.bin", "nothing"), ("loop.bin", "loop.bin"), ("endless.bin", "/dev/zero")]:
        (tmp_path / name).symlink_to(target)
    assert differences(before, layout(load, model=str(tmp_path))) == ""


def test_engines_differ_if_their_disks_fail_to_give_the_weights(load, tmp_path):
    # A regular file, whose first byte gives an I/O error.
    (tmp_path / "model.safetensors").symlink_to("/proc/self/mem")
    assert "weights" in differences(layout(load, model=str(tmp_path)), layout(load, model=str(tmp_path)))


def test_every_thread_selects_the_gpu_of_its_rank_before_it_uses_cuda(load):
    """CUDA starts each thread on the first GPU, and takes memory there as soon as the thread uses it."""
    tensors, thread, used = load("_tensors"), threading.local(), []
    torch = tensors.torch

    def use(*_):
        used.append(getattr(thread, "device", "the first GPU"))
        return MagicMock()

    torch.cuda.set_device = lambda device: setattr(thread, "device", device)
    torch.cuda.Stream.return_value.device = "this rank's GPU"
    torch.cuda.stream = torch.cuda.Event.return_value.synchronize = use
    torch.empty.return_value.__iter__.return_value = [SimpleNamespace(numpy=lambda: numpy.zeros(8))]
    gpu = tensors.Cuda([Layer(MagicMock(), 8)])

    def on_a_new_thread(*call):
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(*call).result()

    on_a_new_thread(on_a_new_thread(gpu.gather, range(1), [0], 0))
    on_a_new_thread(on_a_new_thread(gpu.scatter, 0, range(1), [0]))
    assert used == ["this rank's GPU"] * 4
