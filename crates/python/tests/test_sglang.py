"""The backend for SGLang's HiCache, on stand-ins for SGLang. `scripts/check-sglang` uses the real classes."""

import importlib
import sys
import time
from contextlib import ExitStack, closing
from types import SimpleNamespace

import numpy
import pytest
from models import TRAININGS, Module
from models import model as new_model

import lanebreak
from lanebreak import errors

PAGE, KEYS = 4, ["a", "b", "c"]
SETTINGS = """json_model_override_args dtype quantization modelopt_quant training_free_loop inkling2_loop_num_passes
inkling2_loop_share_cache model_impl model_config_parser kv_cache_dtype context_length quantize_and_serve
rl_quant_profile""".split()
MODEL = dict.fromkeys(SETTINGS) | {
    "model_path": "someone/model",
    "revision": None,
    "weight_cache_mode": "off",
}


class Base:
    def register_mem_pool_host(self, pool):
        self.mem_pool_host = pool


class Context:
    model, other_ranks = None, ()
    observability = SimpleNamespace(forward_hooks=None)
    exec = SimpleNamespace(
        moe=SimpleNamespace(enable_paged_experts=False, kt_weight_path=None, ep_join_mode=None),
        features=SimpleNamespace(enable_weights_cpu_backup=False),
    )
    memory = SimpleNamespace(
        hicache_storage_backend="dynamic", hicache_storage_backend_extra_config="lanebreak"
    )

    def is_config_namespace_published(self, _):
        return True

    def config_bag(self, name):
        return getattr(self, name)


class Pool:
    """By K or V, layer, token and byte, so that a page is six pieces."""

    page_size, dtype = PAGE, "uint8"

    def __init__(self, seed, layout="layer_first", storage_format_tag=None):
        self.layout, self.storage_format_tag = layout, storage_format_tag
        self.memory = numpy.random.default_rng(seed).integers(0, 256, (2, 3, 8 * PAGE, 1_000), numpy.uint8)

    def get_page_buffer_meta(self, tokens):
        pieces = [self.memory[part][token] for token in tokens[::PAGE] for part in numpy.ndindex(2, 3)]
        return [piece.ctypes.data for piece in pieces], [PAGE * 1_000] * len(pieces)


def tokens(*pages):
    return [page * PAGE + token for page in pages for token in range(PAGE)]


@pytest.fixture
def server(start_cache):
    return start_cache()


@pytest.fixture
def storage(server, monkeypatch, engines):
    stand_in = SimpleNamespace(
        HiCacheStorage=Base, HiCacheStorageConfig=None, PoolName=SimpleNamespace(KV="kv")
    )
    monkeypatch.setitem(sys.modules, "sglang.srt.mem_cache.hicache_storage", stand_in)
    world = SimpleNamespace(all_gather_object=lambda share: [share, *Context.other_ranks])
    context = SimpleNamespace(get_context=Context, get_parallel=lambda: SimpleNamespace(world_group=world))
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", context)
    updater = SimpleNamespace(SchedulerWeightUpdaterManager=None)
    components = SimpleNamespace(weight_updater=updater)
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler_components", components)
    module = importlib.import_module("lanebreak.sglang")

    def storage(pool, given=(), model=(), loaded=None, loading=(), **changes):
        """Of an engine of its own."""

        class Updater:
            def _observe_weight_load(self, source):
                return source

            release_memory_occupation = check_weights = _observe_weight_load

        updater.SchedulerWeightUpdaterManager = Updater
        monkeypatch.setattr(module, "_WEIGHTS", module._Weights())
        monkeypatch.setattr(Context, "model", SimpleNamespace(**MODEL | dict(model)))
        engines.sglang(loaded or new_model(), **dict(loading))
        config = dict(
            model_name="model", is_rank_replicated=False, should_split_heads=False, tp_rank=0, tp_size=2
        )
        config |= dict(pp_rank=0, pp_size=2, attn_cp_rank=0, attn_cp_size=2, dcp_size=1) | changes
        json = {"servers": [server.address], "interface_v1": 1, "timeout": 2, "class_name": ""} | dict(given)
        made = module.LanebreakStorage(SimpleNamespace(extra_config=json, **config), {})
        stack.enter_context(closing(made)).register_mem_pool_host(pool)
        made.updater = Updater()
        return made

    with ExitStack() as stack:
        yield storage


def test_pages_come_back_into_other_slots_and_a_miss_touches_nothing(storage):
    source, target, expected = Pool(1), Pool(2), Pool(2)
    assert storage(source).batch_set_v1(KEYS, tokens(5, 0, 6)) == [True] * 3
    reader = storage(target)
    assert (reader.batch_exists(KEYS), reader.batch_exists(["a", "absent", "c"])) == (3, 1)
    assert reader.batch_get_v1(["c", "absent", "a"], tokens(1, 2, 7)) == [True, False, True]
    expected.memory[:, :, tokens(1, 7)] = source.memory[:, :, tokens(6, 5)]
    assert (target.memory == expected.memory).all()


def test_a_page_is_one_value_and_is_sent_once(storage, server):
    writer = storage(Pool(1))
    assert writer.batch_set_v1(["b"], tokens(1)) + writer.batch_set_v1(KEYS, tokens(0, 1, 2)) == [True] * 4
    with lanebreak.Cache([server.address], timeout=2) as cache:
        stats = cache.stats()[server.address]
    assert (stats["keys"], stats["stored_bytes"]) == (3, 3 * 6 * PAGE * 1_000)


def test_pages_outlast_a_time_with_no_engine_unless_a_tag_stands_for_their_weights(storage, server):
    def engines():
        service = lanebreak.Service([server.address])
        return [storage(Pool(1), {"servers": service, "weights_tag": tag}) for tag in [None, "tag"]]

    for writer in engines():
        assert writer.batch_set_v1(["a"], tokens(0)) == [True]
        writer.close()
    time.sleep(1.5)
    assert [reader.exists("a") for reader in engines()] == [True, False]


def test_only_engines_that_lay_a_page_out_alike_share_it(storage):
    pool = Pool(1)
    assert storage(pool).batch_set_v1(["a"], tokens(0)) == [True]
    others = [storage(Pool(1, "page_first")), storage(pool, {"extra_backend_tag": "tuned"})]
    others += [
        storage(Pool(1, storage_format_tag="hnd")),
        storage(pool, model_name="model-dtype_float8_e5m2"),
    ]
    for change in ["tp_rank", "tp_size", "pp_rank", "pp_size", "attn_cp_rank", "attn_cp_size"]:
        others.append(storage(pool, **{change: 1}))
    assert not any(other.exists("a") for other in others)
    assert storage(pool, is_rank_replicated=True).batch_set_v1(["a"], tokens(0)) == [True]
    assert storage(pool, is_rank_replicated=True, tp_rank=1).exists("a")


def test_an_engine_whose_ranks_hold_parts_of_each_page_is_refused(storage):
    with pytest.raises(errors.SetupError, match="--dcp-size"):
        storage(Pool(1), dcp_size=2)


def test_only_engines_whose_settings_give_the_same_kv_share_a_page(storage):
    pool = Pool(1)
    assert storage(pool).batch_set_v1(["a"], tokens(0)) == [True]
    assert [name for name in SETTINGS if storage(pool, model={name: "another"}).exists("a")] == []
    assert storage(pool, model={"model_path": "copy", "revision": "another"}, model_name="copy").exists("a")


def test_a_setting_of_the_model_counts_unless_it_is_known_to_be_harmless(storage):
    assert storage(Pool(1)).batch_set_v1(["a"], tokens(0)) == [True]
    assert storage(Pool(1), model={"download_dir": "/scratch", "weight_loader_disable_mmap": True}).exists(
        "a"
    )
    assert not storage(Pool(1), model={"a_setting_of_a_later_release": 1}).exists("a")


def test_engines_with_forward_hooks_share_only_by_a_tag_and_only_with_the_same_hooks(storage, monkeypatch):
    def engine(hook, tag):
        monkeypatch.setattr(Context.observability, "forward_hooks", hook and [{"hook_factory": hook}])
        return storage(Pool(1), {"weights_tag": tag})

    for tag in [None, "tag"]:
        assert engine("steer", tag).batch_set_v1(["a"], tokens(0)) == [True]
        assert [engine(hook, tag).exists("a") for hook in ["steer", "other", None]] == [
            bool(tag),
            False,
            False,
        ]


@pytest.mark.parametrize("name", ["SGLANG_PP_LAYER_PARTITION", "SGLANG_AITER_KV_CACHE_LAYOUT"])
def test_engines_whose_environments_lay_pages_out_differently_share_none(storage, monkeypatch, name):
    assert storage(Pool(1)).batch_set_v1(["a"], tokens(0)) == [True]
    monkeypatch.setenv(name, "another")
    assert not storage(Pool(1)).exists("a")


def test_engines_with_other_weights_at_one_path_share_no_page(storage):
    assert storage(Pool(1), loaded=new_model([1, 2])).batch_set_v1(["a"], tokens(0)) == [True]
    assert storage(Pool(1), loaded=new_model([1, 2])).exists("a")
    assert not storage(Pool(1), loaded=new_model([1, 3])).exists("a")


@pytest.mark.parametrize("is_replicated", [False, True])
def test_engines_share_no_page_if_another_rank_has_other_weights(storage, monkeypatch, is_replicated):
    def rank_beside(other):
        monkeypatch.setattr(Context, "other_ranks", [other])
        return storage(Pool(1), is_rank_replicated=is_replicated)

    assert rank_beside("old").batch_set_v1(["a"], tokens(0)) == [True]
    assert rank_beside("old").exists("a") and not rank_beside("new").exists("a")


def test_engines_with_another_configuration_adapter_or_scale_at_one_path_share_no_page(storage):
    def engine(theta=1, adapter=1, scale=1.0):
        class Scaled(Module):
            __module__ = Module.__module__

            def modules(self):
                """SGLang sets the scale after it has packed the model."""
                if not self._modules["layer"]._parameters["weight"].numel():
                    self.k_scale = scale
                return super().modules()

        loading = {"hf": {"rope_theta": theta}, "adapters": {"a": [adapter]}}
        return storage(Pool(1), loaded=Scaled(**new_model()._modules), loading=loading)

    assert engine().batch_set_v1(["a"], tokens(0)) == [True] and engine().exists("a")
    assert not any(other.exists("a") for other in [engine(theta=2), engine(adapter=2), engine(scale=2.0)])


@pytest.mark.parametrize("why", ["a loader", "a daemon", "a late backend", "paged experts", "no plugin"])
def test_engines_whose_weights_are_unknown_share_only_by_a_tag(storage, monkeypatch, caplog, why):
    model = {"model_path": why} | {"a daemon": {"weight_cache_mode": "client"}}.get(why, {})
    loading = {"a loader": {"is_by_default": False}, "no plugin": {"has_plugin": False}}.get(why, {})
    if why == "a late backend":
        monkeypatch.setattr(Context.memory, "hicache_storage_backend", None)
    monkeypatch.setattr(Context.exec.moe, "enable_paged_experts", why == "paged experts")
    for tag in [None, "tag"]:
        first, second = (storage(Pool(1), {"weights_tag": tag}, model, loading=loading) for _ in range(2))
        assert first.batch_set_v1(["a"], tokens(0)) == [True] and second.exists("a") == bool(tag)
    assert ("SGLANG_PLUGINS" in caplog.text) == (why == "no plugin")


def test_an_adapter_does_not_speak_for_a_model_that_the_plugin_never_saw(storage):
    first, second = (
        storage(Pool(1), loading={"is_built_elsewhere": True, "adapters": {"a": [1]}}) for _ in range(2)
    )
    assert first.batch_set_v1(["a"], tokens(0)) == [True] and not second.exists("a")


def test_an_engine_that_was_given_weights_stores_nothing_until_it_is_cleared_and_then_alone(storage):
    updated, other = storage(Pool(1)), storage(Pool(1))
    assert other.batch_set_v1(["a"], tokens(0)) == [True] and updated.exists("a")
    assert updated.updater._observe_weight_load("tensor") == "tensor"
    assert not updated.exists("a") and updated.batch_set_v1(["b"], tokens(0)) == [False]
    updated.clear()
    assert other.batch_set_v1(["a"], tokens(0)) == updated.batch_set_v1(["b"], tokens(0)) == [True]
    assert [each.exists(key) for each in [updated, other] for key in "ab"] == [False, True, True, False]


@pytest.mark.parametrize(
    ("method", "fields", "has_a_backup", "are_kept"),
    [
        ("release_memory_occupation", {"tags": None}, False, False),
        ("release_memory_occupation", {"tags": ["weights"]}, False, False),
        ("release_memory_occupation", {"tags": ["kv_cache"]}, False, True),
        ("release_memory_occupation", {"tags": None}, True, True),
        ("check_weights", {"action": "reset_tensors"}, True, False),
        ("check_weights", {"action": "checksum"}, False, True),
    ],
)
def test_an_engine_that_has_discarded_its_weights_stores_nothing(
    storage, monkeypatch, method, fields, has_a_backup, are_kept
):
    monkeypatch.setattr(Context.exec.features, "enable_weights_cpu_backup", has_a_backup)
    engine = storage(Pool(1))
    getattr(engine.updater, method)(SimpleNamespace(**fields))
    assert engine.batch_set_v1(["a"], tokens(0)) == [are_kept]


@pytest.mark.parametrize("train", TRAININGS)
def test_an_engine_whose_model_a_trainer_has_altered_uses_no_storage_until_it_is_cleared(storage, train):
    trained = storage(Pool(1), loaded=(module := new_model()))
    assert trained.batch_set_v1(["a"], tokens(0)) == [True]
    train(module)
    assert trained.batch_set_v1(["b"], tokens(0)) == [False] and not trained.exists("a")
    train(module)
    trained.clear()
    assert trained.batch_set_v1(["b"], tokens(0)) == [True] and not storage(Pool(1)).exists("b")


def test_engines_whose_adapters_have_traded_weights_share_no_page(storage):
    def engine(**adapters):
        return storage(Pool(1), loading={"adapters": adapters})

    assert engine(a=[1], b=[2]).batch_set_v1(["a"], tokens(0)) == [True]
    assert engine(a=[1], b=[2]).exists("a") and not engine(b=[1], a=[2]).exists("a")


def test_clearing_forgets_every_page_or_raises_and_a_dead_server_gives_misses(storage, server):
    backend, value = storage(Pool(1)), numpy.arange(9)
    assert backend.set("a", value) and (backend.get("a", numpy.zeros_like(value)) == value).all()
    backend.clear()
    assert backend.get("a", value) is None
    server.kill()
    assert backend.batch_exists(KEYS) == 0
    assert backend.batch_get_v1(["a"], tokens(0)) == backend.batch_set_v1(["a"], tokens(0)) == [False]
    with pytest.raises(errors.Error, match="could not be cleared"):
        backend.clear()


def test_what_is_not_supported_is_refused_at_the_start_by_name(storage):
    for words, start in {
        "interface_v1": lambda: storage(Pool(1), {"interface_v1": 0}),
        "tp_lcm_size": lambda: storage(Pool(1), should_split_heads=True),
        "kv-cache-sharding": lambda: storage(SimpleNamespace(owned_storage_pages=None)),
        "'mamba' pool": lambda: storage(Pool(1)).register_mem_host_pool_v2(None, "mamba"),
    }.items():
        with pytest.raises(errors.SetupError, match=words):
            start()
