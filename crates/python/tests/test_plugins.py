"""The plugins run in every engine beside which the package is installed, and must harm none."""

import sys
from importlib.metadata import entry_points
from types import SimpleNamespace

import pytest
from models import Unset, model

from lanebreak._weights import LOADED


@pytest.mark.parametrize(
    ("given", "is_ours"), [('{"module_path": "lanebreak.sglang"}', True), ("@a.json", True), ("{}", False)]
)
def test_an_sglang_scheduler_has_its_weights_read_only_if_it_may_use_lanebreak(
    engines, monkeypatch, given, is_ours
):
    memory = Unset(hicache_storage_backend="dynamic", hicache_storage_backend_extra_config=given)
    context = Unset(get_context=lambda: Unset(config_bag={"memory": memory}.get))
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", context)
    engines.sglang(model())
    assert [bool(each.digest) for each in LOADED.models] == [True] * is_ours


def test_vllm_can_find_the_connectors_by_name(monkeypatch):
    names = []
    factory = Unset(register_connector=lambda name, module, kind: names.append((name, f"{module}:{kind}")))
    monkeypatch.setitem(
        sys.modules, "vllm.distributed.kv_transfer.kv_connector.factory", Unset(KVConnectorFactory=factory)
    )
    entry_points(group="vllm.general_plugins")["lanebreak"].load()()
    assert names == [
        (name, f"lanebreak.vllm:{name}") for name in ["LanebreakConnector", "LanebreakLMCacheConnector"]
    ]


@pytest.mark.parametrize(
    ("group", "module", "stand_in"),
    [
        ("sglang.srt.plugins", "sglang.srt.managers.scheduler", SimpleNamespace()),
        ("vllm.general_plugins", "vllm.v1.worker.worker_base", None),
    ],
)
def test_an_engine_that_lacks_what_a_plugin_wraps_is_left_alone(monkeypatch, group, module, stand_in):
    monkeypatch.setitem(sys.modules, module, stand_in)
    LOADED.forget()
    entry_points(group=group)["lanebreak"].load()()
    assert not LOADED.is_followed
