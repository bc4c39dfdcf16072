"""What the engines run before they load a model, on stand-ins. `scripts/check-vllm mounts` has real ones."""

import sys
from importlib.metadata import entry_points
from types import SimpleNamespace

import pytest
from test_vllm_connector import Unset
from test_weights import download

from lanebreak import _weights
from lanebreak._weights import BEFORE_LOADING, identify
from lanebreak.vllm._layout import weights_of


def run_plugin(group):
    """In a process that has only just begun."""
    BEFORE_LOADING.is_seen = False
    entry_points(group=group)["lanebreak"].load()()


def folder_of(path, weights):
    path.mkdir(exist_ok=True)
    (path / "model.safetensors").write_text(weights)
    return str(path)


@pytest.fixture
def start_vllm(monkeypatch, engines_start):
    class WorkerBase:
        def __init__(self, vllm_config, rank):
            self.rank = rank

    monkeypatch.setitem(sys.modules, "vllm.v1.worker.worker_base", SimpleNamespace(WorkerBase=WorkerBase))
    run_plugin("vllm.general_plugins")
    return WorkerBase


def vllm_config(tmp_path, connector="LanebreakConnector"):
    model, draft = (Unset(model=folder_of(tmp_path / name, "old")) for name in ["model", "draft"])
    return Unset(
        model_config=model,
        load_config=Unset(load_format="auto"),
        speculative_config=Unset(draft_model_config=draft, uses_draft_kv_cache=lambda: True),
        kv_transfer_config=Unset(kv_connector=connector, kv_connector_extra_config={}),
    )


def is_known(model, config):
    return weights_of(model, config) == weights_of(model, config)


@pytest.mark.parametrize("changed", ["model", "draft"])
def test_each_vllm_worker_sees_the_files_before_it_loads_them(start_vllm, tmp_path, changed):
    config = vllm_config(tmp_path)
    assert start_vllm(vllm_config=config, rank=3).rank == 3
    folder_of(tmp_path / changed, "newer")
    assert is_known(config.model_config, config) == (changed != "model")
    assert is_known(config.speculative_config.draft_model_config, config) == (changed != "draft")


def test_a_vllm_that_does_not_use_lanebreak_is_left_alone(start_vllm, tmp_path, monkeypatch):
    monkeypatch.setattr(_weights, "stamp", lambda path: pytest.fail("its files were listed"))
    for config in [vllm_config(tmp_path, "NixlConnector"), Unset(), "of another version"]:
        assert start_vllm(config, 3).rank == 3
    monkeypatch.setitem(sys.modules, "vllm.v1.worker.worker_base", None)
    run_plugin("vllm.general_plugins")


def test_weights_that_the_plugin_did_not_see_are_unknown_unless_a_tag_vouches(
    engines_start, tmp_path, caplog
):
    config, BEFORE_LOADING.is_seen = vllm_config(tmp_path), False
    assert not is_known(config.model_config, config) and "VLLM_PLUGINS" in caplog.text
    config.kv_transfer_config.kv_connector_extra_config["weights_tag"] = "tag"
    assert is_known(config.model_config, config)


@pytest.mark.parametrize(
    ("given", "is_ours"), [('{"module_path": "lanebreak.sglang"}', True), ("@a.json", True), ("{}", False)]
)
def test_each_sglang_scheduler_sees_the_files_before_it_loads_them(
    engines_start, tmp_path, monkeypatch, given, is_ours
):
    class Scheduler:
        def __init__(self, server_args, port_args):
            pass

    names = ["model", "adapter", "scales"]
    model, adapter, scales = paths = [folder_of(tmp_path / name, "old") for name in names]
    settings = {
        "model": Unset(model_path=model, quantization_param_path=scales),
        "lora": Unset(lora_paths=[Unset(lora_path=adapter)]),
        "memory": Unset(hicache_storage_backend="dynamic", hicache_storage_backend_extra_config=given),
    }
    context = Unset(get_context=lambda: Unset(config_bag=settings.get))
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", context)
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", Unset(Scheduler=Scheduler))
    run_plugin("sglang.srt.plugins")
    Scheduler(None, None)
    assert BEFORE_LOADING.is_seen == is_ours
    for name, path in zip(names, paths, strict=True):
        assert identify(path, None) == identify(path, None)
        folder_of(tmp_path / name, "newer")
        assert (identify(path, None) != identify(path, None)) == is_ours


def test_an_sglang_scheduler_follows_an_adapter_in_its_download_dir(engines_start, tmp_path, monkeypatch):
    class Scheduler:
        pass

    settings = {
        "model": Unset(model_path="someone/base", download_dir=str(tmp_path)),
        "lora": Unset(lora_paths=[Unset(lora_path="someone/model")]),
        "memory": Unset(hicache_storage_backend="dynamic", hicache_storage_backend_extra_config="lanebreak"),
    }
    context = Unset(get_context=lambda: Unset(config_bag=settings.get))
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", context)
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", Unset(Scheduler=Scheduler))
    (weights := download(tmp_path, "adapter_model.safetensors")).rename(aside := tmp_path / "aside")
    weights.write_text("what the engine loads")
    run_plugin("sglang.srt.plugins")
    Scheduler()
    aside.replace(weights)
    assert identify("someone/model", None, download_dir=str(tmp_path)).startswith("unidentified")


def test_an_sglang_that_has_no_scheduler_yet_is_left_alone(engines_start, monkeypatch):
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler", SimpleNamespace())
    run_plugin("sglang.srt.plugins")
    assert not BEFORE_LOADING.is_seen
