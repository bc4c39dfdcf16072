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
from stand_ins import request

from lanebreak import _weights
from lanebreak.vllm._layout import differences
from lanebreak.vllm._pools import Layer

ABSENT = """torch vllm vllm.distributed vllm.distributed.kv_transfer.kv_connector.utils
vllm.distributed.kv_transfer.kv_connector.v1.base vllm.v1.metrics.cache_hit_source vllm.v1.request
vllm.v1.engine.core vllm.v1.executor.abstract""".split()
COMMIT = "c" * 40


@pytest.fixture
def load(monkeypatch, engines_start):
    stand_in = MagicMock(__version__="0.32.0", KVConnectorBase_V1=Base, KVConnectorMetadata=object)
    stand_in.KVConnectorHandshakeMetadata, stand_in.KVConnectorRole.SCHEDULER = object, "scheduler"
    for name in ABSENT:
        monkeypatch.setitem(sys.modules, name, stand_in)
    yield lambda name: importlib.import_module(f"lanebreak.vllm.{name}")
    for name in ["_connector", "_tensors"]:
        sys.modules.pop(f"lanebreak.vllm.{name}", None)


class Unset(SimpleNamespace):
    def __getattr__(self, _):
        return None


class Base:
    def __init__(self, *_):
        pass


def new_engine_core():
    """For the next connector. Each engine has a process, and so a class, of its own."""

    class EngineCore:
        def collective_rpc(self, method, timeout=None):
            return [method]

        def add_lora(self, lora_request):
            return True

    sys.modules["vllm.v1.engine.core"].EngineCore = EngineCore
    return EngineCore()


def adapter_at(path, weights=None, **fields):
    if weights:
        path.mkdir(exist_ok=True)
        (path / "adapter_model.safetensors").write_text(weights)
    return Unset(**dict(lora_name="a", lora_int_id=1, lora_path=str(path)) | fields)


def layout(load, hf=(), media=(), lora=None, load_format="auto", tag=None, extra=(), **model):
    model = {"model": "someone/model", "revision": COMMIT} | model
    hf = {"rope_parameters": {"rope_type": "default", "rope_theta": 10_000}} | dict(hf)
    model = Unset(**model, hf_config=Unset(**hf, to_dict=hf.copy), multimodal_config=Unset(**dict(media)))
    connector = object.__new__(load("_connector").LanebreakConnector)
    connector._config = Unset(model_config=model, cache_config=Unset(), lora_config=lora)
    connector._config.load_config = Unset(load_format=load_format)
    connector._config.kv_transfer_config = Unset(kv_connector_extra_config={"weights_tag": tag} | dict(extra))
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
        ({"load_format": "pt"}, "load_format"),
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
        pytest.param("part/model.safetensors", slice(3_000_000, 3_040_000), id="a folder further down"),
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


@pytest.mark.parametrize(
    "source",
    [
        {"revision": None},
        {"model_weights": "s3://bucket/model", "revision": None},
        {"load_format": "dummy"},
        {"hf": {"text_model_id": "someone/else"}},
    ],
)
def test_engines_whose_weights_are_unknown_agree_only_by_a_tag(load, source):
    assert "weights" in differences(layout(load, **source), layout(load, **source))
    assert differences(layout(load, **source, tag="a"), layout(load, **source, tag="a")) == ""


@pytest.mark.parametrize("connector", ["LanebreakConnector", "MultiConnector"])
def test_files_that_change_as_an_engine_starts_equal_none_whatever_their_times_say(load, tmp_path, connector):
    """Here every time of change is before the engine's start, as after a mount or on a clock that is behind."""

    class Executor:
        @staticmethod
        def get_class(vllm_config):
            return "the executor"

    sys.modules["vllm.v1.executor.abstract"].Executor = Executor
    load("_connector")
    extra, other = {}, {"kv_connector": "Another"}
    transfer = Unset(kv_connector="LanebreakConnector", kv_connector_extra_config=extra)
    if connector == "MultiConnector":
        transfer = Unset(
            kv_connector=connector, kv_connector_extra_config={"connectors": [other, vars(transfer)]}
        )
    config = Unset(model_config=Unset(model=str(tmp_path)), kv_transfer_config=transfer)
    (tmp_path / "model.safetensors").write_text("old")
    assert Executor.get_class(config) == Executor.get_class(vllm_config=Unset()) == "the executor"
    assert (
        differences(layout(load, model=str(tmp_path), extra=extra), layout(load, model=str(tmp_path))) == ""
    )
    (tmp_path / "model.safetensors").write_text("newer")
    Executor.get_class(config)
    theirs = layout(load, model=str(tmp_path))
    assert "weights" in differences(layout(load, model=str(tmp_path), extra=extra), theirs)
    assert other == {"kv_connector": "Another"}


def test_files_that_change_as_they_are_hashed_are_not_taken_for_those_that_were_loaded(
    load, tmp_path, monkeypatch
):
    executor = sys.modules["vllm.v1.executor.abstract"].Executor = Unset(get_class=lambda vllm_config: None)
    load("_connector")
    extra, weights, digest = {}, tmp_path / "model.safetensors", _weights.digest
    weights.write_text("old")
    transfer = Unset(kv_connector_extra_config=extra)
    executor.get_class(Unset(model_config=Unset(model=str(tmp_path)), kv_transfer_config=transfer))
    with monkeypatch.context() as patch:
        patch.setattr(_weights, "digest", lambda *files: weights.write_text("newer") and digest(*files))
        ours = layout(load, model=str(tmp_path), extra=extra)
    assert "weights" in differences(ours, layout(load, model=str(tmp_path)))


def test_files_that_change_back_as_they_are_hashed_are_not_taken_for_those_that_were_loaded(
    load, tmp_path, monkeypatch
):
    executor = sys.modules["vllm.v1.executor.abstract"].Executor = Unset(get_class=lambda vllm_config: None)
    load("_connector")
    extra, model, digest = {}, tmp_path / "model", _weights.digest
    for name in ["loaded", "other"]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "model.safetensors").write_text(name)

    def mount(name):
        model.unlink(missing_ok=True)
        model.symlink_to(name)

    mount("loaded")
    transfer = Unset(kv_connector_extra_config=extra)
    executor.get_class(Unset(model_config=Unset(model=str(model)), kv_transfer_config=transfer))
    mount("other")
    theirs = layout(load, model=str(model))
    monkeypatch.setattr(_weights, "digest", lambda *files: (digest(*files), mount("loaded"))[0])
    assert "weights" in differences(layout(load, model=str(model), extra=extra), theirs)


def test_an_engine_that_has_its_weights_from_those_that_it_joined_agrees_with_none(load, monkeypatch):
    first = layout(load)
    monkeypatch.setenv("VLLM_ELASTIC_EP_SCALE_UP_LAUNCH", "1")
    assert "weights" in differences(first, layout(load))


@pytest.fixture
def engine(load):
    def engine(tag=None):
        module, core, config = load("_connector"), new_engine_core(), MagicMock()
        module.check_engine, module.envs = MagicMock(), Unset(VLLM_NIXL_SIDE_CHANNEL_PORT=5600)
        module.envs.VLLM_NIXL_SIDE_CHANNEL_HOST = "localhost"
        config.parallel_config = Unset(tensor_parallel_size=1, data_parallel_index=0)
        config.kv_transfer_config.kv_connector_extra_config = {"weights_tag": tag}
        cache = Unset(kv_cache_groups=[Unset(kv_cache_spec=Unset(block_size=16))])
        connector = module.LanebreakConnector(config, "scheduler", cache)
        connector.core = core
        return connector

    return engine


def offer(prefill, adapter=None):
    done = request("p", {"do_remote_decode": True}, lora_request=adapter)
    return prefill._scheduler.finished(done, range(10), completed=True)


def is_loaded(decode, params, adapter=None, while_it_waits=lambda: None):
    waiting = request(object(), params, lora_request=adapter)
    decode.on_new_request(waiting)
    while_it_waits()
    return decode.get_num_new_matched_tokens(waiting, 0)[0] > 0


def test_a_decoder_loads_nothing_of_an_adapter_whose_path_held_other_weights(engine, tmp_path):
    prefill, decode, adapter = engine(), engine(), adapter_at(tmp_path, "old")
    assert decode.core.add_lora(adapter) is True
    old = offer(prefill, adapter)
    assert is_loaded(engine(), old, adapter)
    adapter_at(tmp_path, "newer")
    assert not is_loaded(engine(), old, adapter) and is_loaded(engine(), offer(engine(), adapter), adapter)
    # These two may have either: each has loaded the old, and loads the new if it evicts that.
    assert not is_loaded(decode, offer(engine(), adapter), adapter) and not is_loaded(decode, old, adapter)
    assert not is_loaded(engine(), offer(prefill, adapter), adapter)


def test_an_adapter_that_has_yet_to_be_downloaded_is_not_said_to_be_unknown(engine, caplog):
    engine().core.add_lora(adapter_at("someone/adapter-on-its-way"))
    assert not caplog.text


def test_an_adapter_that_cannot_be_identified_is_loaded_only_by_a_tag(engine):
    adapter = adapter_at("someone/adapter")
    assert not is_loaded(engine(), offer(engine(), adapter), adapter)
    assert is_loaded(engine("tag"), offer(engine("tag"), adapter), adapter)


@pytest.mark.parametrize("method", ["reload_weights", "update_weights", lambda worker: None])
def test_an_engine_that_was_given_weights_neither_gives_nor_loads_without_a_tag(engine, method):
    changed, tagged = engine(), engine("tag")
    assert changed.core.collective_rpc("get_model_inspection") == ["get_model_inspection"]
    assert is_loaded(changed, offer(engine()))
    assert not is_loaded(changed, offer(engine()), None, lambda: changed.core.collective_rpc(method=method))
    assert not is_loaded(changed, offer(engine())) and not is_loaded(engine(), offer(changed))
    tagged.core.collective_rpc(method)
    assert is_loaded(tagged, offer(engine("tag")))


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
