"""Which engines and requests share KV under LMCache, on stand-ins for it and for vLLM."""

import importlib
import sys
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from models import TRAININGS, Unset, loaded_model, model, vllm_config
from test_connector import Adapter
from test_vllm_connector import adapter_at, new_engine_core

import lanebreak
from lanebreak.lmcache import with_settings

ABSENT = """vllm vllm.distributed.kv_transfer.kv_connector.v1.base vllm.v1.engine.core vllm.lora.utils
vllm.config.kv_transfer huggingface_hub vllm.distributed.kv_transfer.kv_connector.v1.multi_connector
lmcache.integration.vllm.lmcache_mp_connector vllm.v1.request vllm.transformers_utils.repo_utils""".split()


class LMCacheMPConnector:
    """What LMCache 0.5.7's has of keys and blocks."""

    hit_tokens = 256

    def __init__(self, config, role, kv_cache_config):
        setattr(self, f"{role}_adapter", SimpleNamespace(model_name=config.model_config.model))
        self.request_trackers = {}

    def _get_or_create_request_tracker(self, request):
        tracker = SimpleNamespace(cache_salt=request.cache_salt or "", allocated_block_ids=[])
        tracker.num_lmcache_hit_tokens = tracker.num_scheduled_tokens = 0
        tracker.request_configs = dict(request.kv_transfer_params or {}) or None
        tracker.max_offload_tokens = (tracker.request_configs or {}).get("lmcache.max_offload_tokens")
        return self.request_trackers.setdefault(request.request_id, tracker)

    def get_num_new_matched_tokens(self, request, num_computed_tokens):
        tracker = self._get_or_create_request_tracker(request)
        if tracker.allocated_block_ids and tracker.num_lmcache_hit_tokens:
            tracker.allocated_block_ids, tracker.num_lmcache_hit_tokens = [], 0
            return 0, False
        tracker.num_lmcache_hit_tokens = self.hit_tokens
        return self.hit_tokens, self.hit_tokens > 0

    def stored_after_a_first_step(self, request, tokens):
        """The blocks, and how many tokens it takes them to hold."""
        tracker = self.request_trackers[request.request_id]
        reckoned = tracker.num_scheduled_tokens + tokens + tracker.num_lmcache_hit_tokens
        return tracker.allocated_block_ids, max(reckoned, tokens)

    def build_connector_meta(self, requests):
        salts = [self.request_trackers[request.request_id].cache_salt for request in requests]
        return SimpleNamespace(
            requests=[SimpleNamespace(direction="STORE", cache_salt=salt) for salt in salts]
        )

    def update_state_after_alloc(self, request, blocks, num_external_tokens):
        known = self._get_or_create_request_tracker(request).allocated_block_ids
        known += blocks[len(known) :]

    def request_finished(self, request, block_ids):
        """Its workers then report the request as sent, even if they are still loading it."""
        assert request.request_id in self.request_trackers or not request.kv_transfer_params
        return True, None

    def update_connector_output(self, connector_output):
        pass

    def _get_connector_metadata(self):
        return self.step

    def wait_for_save(self):
        self.stored_under = [store.cache_salt for store in self.step.requests]

    def reset_cache(self):
        """It empties the LMCache server's own memory, and no store behind that."""
        return True


@pytest.fixture
def engine(monkeypatch, engines):
    stand_in = MagicMock(__version__="0.32.0", LMCacheMPConnector=LMCacheMPConnector)
    stand_in.KVConnectorHandshakeMetadata, stand_in.KVConnectorRole.SCHEDULER = object, "scheduler"
    for name in ABSENT:
        monkeypatch.setitem(sys.modules, name, stand_in)

    def connector(role, weights, groups=(), **settings):
        config, core = vllm_config(**settings), new_engine_core()
        if role == "worker":
            engines.vllm(config, model(weights))

        class MultiConnector:
            def get_handshake_metadata(self):
                return SimpleNamespace(of="the connector that is listed first")

        importlib.import_module("lanebreak.vllm._lmcache").MultiConnector = MultiConnector
        made = importlib.import_module("lanebreak.vllm").LanebreakLMCacheConnector(
            config, role, Unset(kv_cache_groups=groups)
        )
        made.core, made.multi = core, MultiConnector()
        return made

    def engine(
        role="scheduler", ranks=([1],), handshake=lambda worker: worker.get_handshake_metadata(), **settings
    ):
        """`ranks` has the weights of each of a scheduler's workers."""
        workers = [connector("worker", weights, **settings) for weights in ranks]
        if role == "worker":
            return workers[0]
        scheduler = connector(role, None, **settings)
        metadata = {(0, rank): handshake(worker) for rank, worker in enumerate(workers)}
        scheduler.set_xfer_handshake_metadata_pp_aware(dict(reversed(metadata.items())))
        return scheduler

    yield engine
    sys.modules.pop("lanebreak.vllm._lmcache", None)


def salt_of(scheduler, **request):
    return scheduler._get_or_create_request_tracker(Unset(request_id=object(), **request)).cache_salt


def test_engines_have_one_name_only_if_their_settings_give_the_same_kv(engine):
    changes = [
        {},
        {"model": {"dtype": "float16"}},
        {"hf": {"rope_parameters": {"rope_theta": 500}}},
        {"cache_config": Unset(cache_dtype="fp8_e5m2")},
        {"parallel_config": Unset(data_parallel_size=1, tensor_parallel_size=2)},
        {"parallel_config": Unset(data_parallel_size=1, pipeline_parallel_size=2)},
        {"speculative_config": Unset(method="eagle")},
    ]
    names = [engine(**change).scheduler_adapter.model_name for change in changes]
    assert len(set(names)) == len(changes)
    assert engine("worker", path="copy", model={"seed": 5}).worker_adapter.model_name == names[0]


def test_every_setting_of_attention_counts_but_those_that_only_tune_a_kernel(engine):
    def name(**settings):
        return engine(attention_config=Unset(**settings)).scheduler_adapter.model_name

    for setting in [
        "indexer_kv_dtype",
        "backend_per_kind",
        "use_non_causal",
        "backend",
        "of_a_later_release",
    ]:
        assert name(**{setting: "another"}) != name(), setting
    assert name(flash_attn_version=3, mla_prefill_backend="FLASHINFER") == name()


def test_cpus_whose_attention_kernels_differ_have_other_names(engine, monkeypatch, tmp_path):
    def name(flags, machine="x86_64", device="cpu"):
        (tmp_path / "cpuinfo").write_text(f"flags : {flags}")
        monkeypatch.setattr("platform.machine", lambda: machine)
        return engine(device_config=Unset(device_type=device)).scheduler_adapter.model_name

    monkeypatch.setattr("lanebreak.vllm._layout._CPU_INFO", tmp_path / "cpuinfo", raising=False)
    assert len({name("avx2"), name("avx2 amx_tile"), name("", "aarch64"), name("bf16", "aarch64")}) == 4
    assert name("avx2") == name("avx2 aes") and name("", device="cuda") == name("amx_tile", device="cuda")


def test_engines_share_only_if_every_rank_has_the_same_weights(engine):
    salts = [salt_of(engine(ranks=ranks)) for ranks in [([1], [2]), ([1], [3]), ([3], [2]), ([2], [1])]]
    assert len(set(salts)) == len(salts) and salt_of(engine(ranks=([1], [2]), path="copy")) == salts[0]
    assert salt_of(engine(load_format="dummy")) != salt_of(engine(load_format="dummy"))


def test_the_digests_travel_with_another_connectors_handshake(engine):
    def salt(*ranks):
        return salt_of(engine(ranks=ranks, handshake=lambda worker: worker.multi.get_handshake_metadata()))

    assert salt_of(engine(ranks=([1], [2]))) == salt([1], [2]) != salt([1], [3])


def test_a_scheduler_that_gets_no_digests_shares_nothing(engine, caplog):
    one, other = (salt_of(engine(handshake=lambda _: "another connector's", tag="a")) for _ in range(2))
    assert one != other and "handshake" in caplog.text


def test_an_lmcache_that_does_not_say_how_it_reaches_the_kv_gets_memory_for_legacy_ipc(engine, monkeypatch):
    connector, access = type(engine()), sys.modules["vllm.config.kv_transfer"].KVCacheAccess
    assert connector.kv_cache_access(None) is access.LEGACY_IPC
    monkeypatch.setattr(
        LMCacheMPConnector, "kv_cache_access", classmethod(lambda *_: "its own"), raising=False
    )
    assert connector.kv_cache_access(None) == "its own"


def test_engines_whose_stages_hold_other_layers_have_other_names(engine, monkeypatch):
    even = engine().scheduler_adapter.model_name
    monkeypatch.setenv("VLLM_PP_LAYER_PARTITION", "8,12,10")
    assert engine().scheduler_adapter.model_name != even


def test_a_scheduler_looks_under_the_name_that_its_workers_store_under(engine):
    scheduler, worker = engine(), engine("worker", hf={"rope_type": "changed by the model"})
    scheduler.set_xfer_handshake_metadata_pp_aware({(0, 0): worker.get_handshake_metadata()})
    scheduler.set_xfer_handshake_metadata_pp_aware({(0, 0): "another connector's"})
    assert scheduler.scheduler_adapter.model_name == worker.worker_adapter.model_name


def test_requests_share_only_with_the_same_adapter_and_salt_and_never_with_embeddings(engine, tmp_path):
    def salt(**request):
        scheduler, request = engine(), Unset(**request)
        first = scheduler._get_or_create_request_tracker(request).cache_salt
        assert scheduler._get_or_create_request_tracker(request).cache_salt == first
        return first

    adapters = [
        None,
        *(adapter_at(tmp_path / path, "same", lora_name=name) for name, path in ["ax", "ay", "bx"]),
    ]
    requests = [{"lora_request": adapter, "cache_salt": own} for adapter in adapters for own in [None, "own"]]
    salts = [salt(**request) for request in requests]
    assert salts == [salt(**request) for request in requests]
    assert len({*salts, salt(prompt_embeds=[1]), salt(prompt_embeds=[2])}) == len(salts) + 2


@pytest.mark.parametrize(("cache_gb", "caches_prefixes"), [(0, False), (0, True), (4, False)])
def test_requests_with_media_share_only_if_vllm_hashes_those(engine, cache_gb, caches_prefixes):
    settings = dict(
        model={"multimodal_config": Unset(mm_processor_cache_gb=cache_gb)},
        cache_config=Unset(enable_prefix_caching=caches_prefixes),
    )
    first, second, media = (
        engine(**settings),
        engine(**settings),
        [Unset(identifier="renderer0-mm-1-image-0")],
    )
    is_shared = salt_of(first, mm_features=media) == salt_of(second, mm_features=media)
    assert is_shared == bool(cache_gb or caches_prefixes)
    assert salt_of(first) == salt_of(second)


def test_a_client_cannot_choose_the_salt_of_an_adapter(engine, tmp_path):
    of_the_adapter = salt_of(engine(), lora_request=adapter_at(tmp_path, "weights"))
    assert salt_of(engine(), cache_salt=of_the_adapter) != of_the_adapter


def test_an_adapter_is_known_only_while_its_files_are_those_that_were_first_seen(engine, tmp_path):
    """vLLM loads it again from its path whenever it has evicted it, and caches KV by that path."""
    scheduler, preloaded, adapter = engine(), engine(), adapter_at(tmp_path, "old")
    preloaded.core.add_lora(adapter)
    old = salt_of(scheduler, lora_request=adapter)
    assert old == salt_of(scheduler, lora_request=adapter) == salt_of(engine(), lora_request=adapter)
    adapter_at(tmp_path, "newer")
    new = salt_of(engine(), lora_request=adapter)
    assert old != new == salt_of(engine(), lora_request=adapter)
    again = [adapter, adapter_at(tmp_path, lora_int_id=2), adapter_at(tmp_path, load_inplace=True)]
    salts = [salt_of(each, lora_request=adapter) for each in [scheduler, preloaded] for adapter in again]
    assert len({old, new, *salts}) == 2 + len(salts)


def test_a_tag_does_not_vouch_for_an_adapter_that_was_seen_to_be_replaced(engine, tmp_path):
    def tagged():
        return engine(tag="tag")

    scheduler, adapter = tagged(), adapter_at(tmp_path, "old")
    assert salt_of(scheduler, lora_request=adapter) == salt_of(tagged(), lora_request=adapter)
    adapter_at(tmp_path, "newer")
    assert salt_of(scheduler, lora_request=adapter) != salt_of(tagged(), lora_request=adapter)


def test_adapters_differ_in_their_scale_and_may_lie_in_a_home_folder(engine, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    adapter = adapter_at(tmp_path / "adapter", "weights", lora_path="~/adapter")
    before = salt_of(engine(), lora_request=adapter)
    assert salt_of(engine(), lora_request=adapter) == before
    (tmp_path / "adapter/adapter_config.json").write_text('{"lora_alpha": 64}')
    assert salt_of(engine(), lora_request=adapter) != before


@pytest.mark.parametrize("when", ["before the step", "during the step"])
def test_kv_is_not_stored_under_an_adapter_whose_files_have_changed(engine, tmp_path, when):
    scheduler, worker = engine(), engine("worker")
    request = Unset(request_id=1, lora_request=adapter_at(tmp_path, "old"))
    salt = scheduler._get_or_create_request_tracker(request).cache_salt
    for is_changed in [False, True]:
        if is_changed and when == "before the step":
            adapter_at(tmp_path, "newer")
        worker.step = scheduler.build_connector_meta([request])
        if is_changed and when == "during the step":
            adapter_at(tmp_path, "newer")
        worker.wait_for_save()
        assert (worker.stored_under != [salt]) == is_changed


@pytest.mark.parametrize(
    "how", ["a reset", "a reload", "another adapter in its place", "an unknown adapter in its place"]
)
def test_a_request_that_waits_as_weights_are_replaced_neither_loads_nor_stores_as_before(
    engine, tmp_path, how
):
    adapter = adapter_at(tmp_path / "old", "old") if "adapter" in how else None
    scheduler, request = engine(), Unset(request_id=1, lora_request=adapter, cache_salt="own")
    assert scheduler.get_num_new_matched_tokens(request, 0) == (256, True)
    [before] = scheduler.build_connector_meta([request]).requests
    assert before.cache_salt == salt_of(engine(), lora_request=adapter, cache_salt="own")
    match how:
        case "a reset":
            scheduler.reset_cache()
        case "a reload":
            scheduler.core.collective_rpc("reload_weights")
        case "an unknown adapter in its place":
            scheduler.core.add_lora(adapter_at("someone/not-yet-downloaded", load_inplace=True))
        case _:
            scheduler.core.add_lora(adapter_at(tmp_path / "new", "new", load_inplace=True))
    assert scheduler.get_num_new_matched_tokens(request, 0) == (0, False)
    [after] = scheduler.build_connector_meta([request]).requests
    assert after.cache_salt != before.cache_salt != salt_of(scheduler, lora_request=adapter, cache_salt="own")


@pytest.mark.parametrize("train", TRAININGS)
def test_an_engine_whose_model_a_trainer_has_altered_has_another_salt_each_time(engine, train):
    trained, salts = engine(), set()
    for _ in range(3):
        salts |= {salt_of(trained), salt_of(trained)}
        train(loaded_model())
    assert len(salts) == 3


@pytest.mark.parametrize("train", TRAININGS)
def test_a_worker_whose_model_a_trainer_has_altered_stores_for_nobody(engine, train):
    worker = engine("worker")
    for is_shared in [True, False, False]:
        worker.step = Unset(requests=[Unset(direction="STORE", cache_salt="salt")], lanebreak_adapters={})
        worker.wait_for_save()
        assert (worker.stored_under == ["salt"]) == is_shared
        if is_shared:
            train(loaded_model())


@pytest.mark.parametrize(
    ("events", "passed_on"),
    [
        (["end", "sent", "received"], ["received"]),
        (["end", "received", "sent"], ["received"]),
        (["end", "sent and received"], ["received"]),
        (["received", "end", "sent"], ["received", "sent"]),
    ],
)
def test_a_request_that_ends_amid_its_load_is_freed_once_and_only_after_that(engine, events, passed_on):
    scheduler, request, seen = engine(), Unset(request_id="r"), []
    scheduler.update_state_after_alloc(request, [], 256)
    request.status = sys.modules["vllm.v1.request"].RequestStatus.WAITING_FOR_REMOTE_KVS
    scheduler.build_connector_meta([])
    for event in events:
        if event == "end":
            scheduler.request_finished(request, [])
        sent, received = ({"r"} if kind in event else None for kind in ["sent", "received"])
        scheduler.update_connector_output(output := Unset(finished_sending=sent, finished_recving=received))
        seen += ["received"] * bool(output.finished_recving) + ["sent"] * bool(output.finished_sending)
    assert seen == passed_on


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


@pytest.mark.parametrize("hit_meanwhile", [0, 256])
def test_the_blocks_of_another_connectors_failed_load_are_forgotten(engine, hit_meanwhile):
    scheduler, request = engine(), Unset(request_id="r")
    for scheduler.hit_tokens, blocks in [(0, [1, 2]), (hit_meanwhile, [3, 4])]:
        assert scheduler.get_num_new_matched_tokens(request, 0) == (0, False)
        scheduler.update_state_after_alloc(request, blocks, 0)
    assert scheduler.stored_after_a_first_step(request, 300) == ([3, 4], 300)


def test_a_hit_that_was_not_loaded_does_not_count_as_computed(engine):
    scheduler, request = engine(), Unset(request_id="r")
    assert scheduler.get_num_new_matched_tokens(request, 0) == (256, True)
    scheduler.update_state_after_alloc(request, [1, 2], 0)
    assert scheduler.stored_after_a_first_step(request, 300) == ([1, 2], 300)


def test_requests_share_nothing_if_a_prompt_is_attended_both_ways(engine):
    layers = {"layer": type("PrefixLMAttention", (), {})()}
    for settings in [
        {"attention_config": Unset(use_non_causal=True)},
        {"model": {"pooler_config": "MEAN", "is_prefix_caching_supported": False}},
        {"compilation_config": Unset(static_forward_context=layers)},
        {"groups": [Unset(kv_cache_specs={"layer": Unset(non_causal=True)}, manager_cls=object)]},
    ]:
        scheduler = engine(tag="tag", **settings)
        assert salt_of(scheduler) != salt_of(scheduler)


@pytest.mark.parametrize(("given", "limit"), [(512, 512), (None, None), ("512", 0), (512.0, 0), ([1], 0)])
def test_lmcache_gets_no_limit_or_hint_from_a_client_that_it_cannot_compute_with(engine, given, limit):
    params = {"lmcache.max_offload_tokens": given, "lmcache.hint.engine_computed_tokens": "x"}
    request = Unset(request_id=1, kv_transfer_params=params | {"lmcache.skip_load": True})
    tracker = engine()._get_or_create_request_tracker(request)
    assert tracker.max_offload_tokens == limit
    assert tracker.request_configs.keys() == {"lmcache.max_offload_tokens", "lmcache.skip_load"}


def test_a_request_for_statistics_may_end_before_it_is_scheduled(engine):
    request = Unset(request_id="r", kv_transfer_params={"cached_token_stats": True})
    assert engine().request_finished(request, []) == (True, None)


def test_only_keys_that_name_their_contents_outlast_a_time_with_no_client(start_cache):
    server = start_cache()
    keys = [f"{model}@01000100@0@c0ffee" for model in [with_settings("model", {}), "model"]] + ["any key"]
    with closing(Adapter([server], lanebreak.Service, tag="tag")) as writer:
        assert writer.store(keys, 100)[0]
    time.sleep(1.5)
    with closing(Adapter([server], lanebreak.Service, tag="tag")) as reader:
        assert reader.load(keys, 100) == [True, False, False]
