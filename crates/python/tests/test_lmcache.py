"""Which engines and requests share KV under LMCache, on stand-ins for it and for vLLM."""

import importlib
import sys
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from test_connector import Adapter
from test_vllm_connector import Unset

from lanebreak.lmcache import with_settings

ABSENT = "vllm vllm.distributed.kv_transfer.kv_connector.v1.base lmcache.integration.vllm.lmcache_mp_connector".split()


class LMCacheMPConnector:
    """What LMCache 0.5.7's has of keys."""

    def __init__(self, config, role, kv_cache_config):
        setattr(self, f"{role}_adapter", SimpleNamespace(model_name="model"))
        self.request_trackers = {}

    def _get_or_create_request_tracker(self, request):
        tracker = SimpleNamespace(cache_salt=request.cache_salt or "")
        return self.request_trackers.setdefault(request.request_id, tracker)

    def reset_cache(self):
        """It empties the LMCache server's own memory, and no store behind that."""
        return True


@pytest.fixture
def engine(monkeypatch):
    stand_in = MagicMock(__version__="0.32.0", LMCacheMPConnector=LMCacheMPConnector)
    stand_in.KVConnectorHandshakeMetadata, stand_in.KVConnectorRole.SCHEDULER = object, "scheduler"
    for name in ABSENT:
        monkeypatch.setitem(sys.modules, name, stand_in)

    def engine(role="scheduler", hf=(), **changes):
        parts = {f"{part}_config": Unset() for part in "model load cache parallel attention device".split()}
        config = Unset(**parts | {f"{part}_config": Unset(**values) for part, values in changes.items()})
        config.model_config.hf_config = SimpleNamespace(to_dict=dict(hf).copy)
        return importlib.import_module("lanebreak.vllm").LanebreakLMCacheConnector(config, role)

    yield engine
    sys.modules.pop("lanebreak.vllm._lmcache", None)


def salt_of(scheduler, **request):
    return scheduler._get_or_create_request_tracker(Unset(request_id=object(), **request)).cache_salt


def test_engines_have_one_name_only_if_their_settings_give_the_same_kv(engine):
    changes = [
        {},
        {"model": {"dtype": "float16"}},
        {"hf": {"rope_parameters": {"rope_theta": 500}}},
        {"load": {"load_format": "dummy"}},
        {"cache": {"cache_dtype": "fp8_e5m2"}},
        {"parallel": {"tensor_parallel_size": 2}},
        {"parallel": {"pipeline_parallel_size": 2}},
        {"speculative": {"model": "draft", "uses_draft_kv_cache": lambda: True}},
    ]
    names = [engine(**change).scheduler_adapter.model_name for change in changes]
    assert len(set(names)) == len(changes)
    assert engine("worker", model={"seed": 5}).worker_adapter.model_name == names[0]


def test_a_scheduler_looks_under_the_name_that_its_workers_store_under(engine):
    scheduler, worker = engine(), engine("worker", hf={"rope_type": "changed by the model"})
    scheduler.set_xfer_handshake_metadata_pp_aware({(0, 0): worker.get_handshake_metadata()})
    scheduler.set_xfer_handshake_metadata_pp_aware({(0, 0): "another connector's"})
    assert scheduler.scheduler_adapter.model_name == worker.worker_adapter.model_name


def test_requests_share_only_with_the_same_adapter_and_salt_and_never_with_embeddings(engine):
    def salt(**request):
        scheduler, request = engine(), Unset(**request)
        first = scheduler._get_or_create_request_tracker(request).cache_salt
        assert scheduler._get_or_create_request_tracker(request).cache_salt == first
        return first

    adapters = [None, *(Unset(lora_name=name, lora_path=path) for name, path in ["ax", "ay", "bx"])]
    requests = [{"lora_request": adapter, "cache_salt": own} for adapter in adapters for own in [None, "own"]]
    salts = [salt(**request) for request in requests]
    assert salts[:2] == ["", "own"] and salts == [salt(**request) for request in requests]
    assert len({*salts, salt(prompt_embeds=[1]), salt(prompt_embeds=[2])}) == len(salts) + 2


def test_a_client_cannot_choose_the_salt_of_an_adapter(engine):
    of_the_adapter = salt_of(engine(), lora_request=Unset(lora_name="a", lora_path="x"))
    assert salt_of(engine(), cache_salt=of_the_adapter) != of_the_adapter


def test_an_adapter_is_known_by_the_weights_that_it_had_when_it_was_loaded(engine, tmp_path):
    def salt(scheduler, **adapter):
        return salt_of(scheduler, lora_request=Unset(lora_name="a", lora_path=str(tmp_path), **adapter))

    scheduler, weights = engine(), tmp_path / "adapter_model.safetensors"
    weights.write_bytes(b"old")
    old = salt(scheduler, lora_int_id=1)
    weights.write_bytes(b"new")
    assert salt(scheduler, lora_int_id=1) == old
    new = salt(engine(), lora_int_id=1)
    assert old != new == salt(scheduler, lora_int_id=2) == salt(scheduler, lora_int_id=1, load_inplace=True)


def test_an_engine_whose_cache_was_reset_shares_with_no_other_and_not_with_its_past(engine):
    """That is how vLLM says that it may have new weights."""
    first, second = engine(), engine()
    salts = [salt_of(first)]
    for scheduler in [first, first, second]:
        assert scheduler.reset_cache() is True
        salts.append(salt_of(scheduler))
        assert salt_of(scheduler) == salts[-1] != salt_of(scheduler, cache_salt="own")
    assert len(set(salts)) == len(salts)


@pytest.mark.parametrize(
    ("model", "tags", "is_shared"),
    [
        ("model", [None, None], False),
        ("model", ["a", "a"], True),
        ("model", ["a", "b"], False),
        (with_settings("model", {}), [None, None], True),
        (with_settings("model", {}), ["a", None], False),
    ],
)
def test_lmcache_servers_share_only_what_is_known_to_be_alike(start_cache, caplog, model, tags, is_shared):
    server, keys = start_cache(), [f"{model}@01000100@0@c0ffee{salt}" for salt in ["", "@salt"]]
    with closing(Adapter([server], tag=tags[0])) as writer, closing(Adapter([server], tag=tags[1])) as reader:
        assert writer.store(keys, 100)[0] and writer.load(keys, 100) == [True, True]
        assert reader.exists(keys) == reader.load(keys, 100) == [is_shared] * 2
        with pytest.raises(TypeError, match="Sequence"):
            writer.store(set(keys), 100)
    assert ("LanebreakLMCacheConnector" in caplog.text) == (model == "model" and tags == [None, None])
