"""The backend for SGLang's HiCache, on stand-ins for SGLang. `scripts/check-sglang` uses the real classes."""

import importlib
import sys
from contextlib import ExitStack, closing
from types import SimpleNamespace

import numpy
import pytest
from test_weights import download

import lanebreak
from lanebreak import errors
from lanebreak._weights import BEFORE_LOADING

PAGE, KEYS = 4, ["a", "b", "c"]
MODEL = dict.fromkeys(
    "revision json_model_override_args dtype quantization quantization_param_path modelopt_quant".split()
    + "training_free_loop inkling2_loop_num_passes inkling2_loop_share_cache".split()
    + ["model_impl", "model_config_parser", "decrypted_config_file"]
    + "kv_cache_dtype context_length model_path load_format".split()
    + "modelopt_checkpoint_restore_path quantize_and_serve rl_quant_profile".split()
) | {"model_path": "someone/model", "revision": "c" * 40, "load_format": "auto", "weight_cache_mode": "off"}


class Base:
    def register_mem_pool_host(self, pool):
        self.mem_pool_host = pool


class Context:
    model, lora = None, SimpleNamespace(lora_paths=None)
    memory = SimpleNamespace(hicache_storage_backend="dynamic")

    def is_config_namespace_published(self, _):
        return True

    def config_bag(self, name):
        return getattr(self, name)


class Pool:
    """By K or V, layer, token and byte, so that a page is six pieces."""

    page_size, dtype = PAGE, "uint8"

    def __init__(self, seed, layout="layer_first"):
        self.layout = layout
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
def storage(server, monkeypatch, engines_start):
    stand_in = SimpleNamespace(
        HiCacheStorage=Base, HiCacheStorageConfig=None, PoolName=SimpleNamespace(KV="kv")
    )
    monkeypatch.setitem(sys.modules, "sglang.srt.mem_cache.hicache_storage", stand_in)
    monkeypatch.setitem(sys.modules, "sglang.srt.runtime_context", SimpleNamespace(get_context=Context))
    updater = SimpleNamespace(SchedulerWeightUpdaterManager=None)
    components = SimpleNamespace(weight_updater=updater)
    monkeypatch.setitem(sys.modules, "sglang.srt.managers.scheduler_components", components)
    module = importlib.import_module("lanebreak.sglang")

    def storage(pool, given=(), model=(), **changes):
        """Of an engine of its own."""

        class Updater:
            def _observe_weight_load(self, source):
                return source

        updater.SchedulerWeightUpdaterManager = Updater
        monkeypatch.setattr(module, "_WEIGHTS", module._Weights())
        monkeypatch.setattr(Context, "model", SimpleNamespace(**{"download_dir": None} | MODEL | dict(model)))
        config = dict(
            model_name="model", is_rank_replicated=False, should_split_heads=False, tp_rank=0, tp_size=2
        )
        config |= dict(pp_rank=0, pp_size=2, attn_cp_rank=0, attn_cp_size=2) | changes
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


def test_only_engines_that_lay_a_page_out_alike_share_it(storage):
    pool = Pool(1)
    assert storage(pool).batch_set_v1(["a"], tokens(0)) == [True]
    others = [storage(Pool(1, "page_first")), storage(pool, {"extra_backend_tag": "tuned"})]
    for change in ["model_name", "tp_rank", "tp_size", "pp_rank", "pp_size", "attn_cp_rank", "attn_cp_size"]:
        others.append(storage(pool, **{change: 1}))
    assert not any(other.exists("a") for other in others)
    assert storage(pool, is_rank_replicated=True).batch_set_v1(["a"], tokens(0)) == [True]
    assert storage(pool, is_rank_replicated=True, tp_rank=1).exists("a")


def test_only_engines_whose_settings_give_the_same_kv_share_a_page(storage):
    pool = Pool(1)
    assert storage(pool).batch_set_v1(["a"], tokens(0)) == [True]
    assert [name for name in MODEL if storage(pool, model={name: "another"}).exists("a")] == []
    assert storage(pool, model={"download_dir": "another"}).exists("a")


@pytest.mark.parametrize("name", ["SGLANG_PP_LAYER_PARTITION", "SGLANG_AITER_KV_CACHE_LAYOUT"])
def test_engines_whose_environments_lay_pages_out_differently_share_none(storage, monkeypatch, name):
    assert storage(Pool(1)).batch_set_v1(["a"], tokens(0)) == [True]
    monkeypatch.setenv(name, "another")
    assert not storage(Pool(1)).exists("a")


def test_engines_with_other_weights_at_one_path_share_no_page(storage, tmp_path):
    pool, model = Pool(1), {"model_path": str(tmp_path)}
    (tmp_path / "model.safetensors").write_bytes(b"old")
    assert storage(pool, model=model).batch_set_v1(["a"], tokens(0)) == [True]
    assert storage(pool, model=model).exists("a")
    (tmp_path / "model.safetensors").write_bytes(b"new")
    assert not storage(pool, model=model).exists("a")


def test_engines_with_another_configuration_or_adapter_at_one_path_share_no_page(
    storage, tmp_path, monkeypatch
):
    pool, model = Pool(1), {"model_path": str(tmp_path / "model")}
    monkeypatch.setattr(Context.lora, "lora_paths", [SimpleNamespace(lora_path=str(tmp_path / "adapter"))])
    for name in ["model", "adapter"]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "weights.safetensors").write_bytes(b"old")
    for changed in ["model/config.json", "adapter/weights.safetensors"]:
        assert storage(pool, model=model).batch_set_v1(["a"], tokens(0)) == [True]
        assert storage(pool, model=model).exists("a")
        (tmp_path / changed).write_bytes(b"new")
        assert not storage(pool, model=model).exists("a")


def test_an_adapter_from_a_hub_is_known_by_its_weights_in_the_download_dir(storage, tmp_path, monkeypatch):
    def engine(host, weights_in):
        """Its configuration always goes to the default cache."""
        default, chosen = tmp_path / host / "default", tmp_path / host / weights_in
        monkeypatch.setitem(sys.modules, "huggingface_hub.constants", SimpleNamespace(HF_HUB_CACHE=default))
        download(default, "adapter_config.json")
        weights = download(chosen, "adapter_model.safetensors")
        if host == "edited":
            weights.write_text("new")
        return storage(Pool(1), model={"model_path": "someone/base", "download_dir": chosen})

    monkeypatch.setattr(Context.lora, "lora_paths", [SimpleNamespace(lora_path="someone/model")])
    assert engine("a", "chosen").batch_set_v1(["a"], tokens(0)) == [True]
    assert engine("b", "default").exists("a")
    assert not engine("edited", "chosen").exists("a")


@pytest.mark.parametrize("why", ["a branch", "a daemon", "a late backend"])
def test_engines_whose_weights_are_unknown_share_only_by_a_tag(storage, monkeypatch, why):
    pool, model = (
        Pool(1),
        {"a branch": {"revision": None}, "a daemon": {"weight_cache_mode": "client"}}.get(why, {}),
    )
    if why == "a late backend":
        monkeypatch.setattr(Context.memory, "hicache_storage_backend", None)
    for tag in [None, "tag"]:
        assert storage(pool, {"weights_tag": tag}, model).batch_set_v1(["a"], tokens(0)) == [True]
        assert storage(pool, {"weights_tag": tag}, model).exists("a") == bool(tag)


def test_an_engine_that_was_given_weights_stores_nothing_until_it_is_cleared_and_then_alone(storage):
    updated, other = storage(Pool(1)), storage(Pool(1))
    assert other.batch_set_v1(["a"], tokens(0)) == [True] and updated.exists("a")
    assert updated.updater._observe_weight_load("tensor") == "tensor"
    assert not updated.exists("a") and updated.batch_set_v1(["b"], tokens(0)) == [False]
    updated.clear()
    assert other.batch_set_v1(["a"], tokens(0)) == updated.batch_set_v1(["b"], tokens(0)) == [True]
    assert [each.exists(key) for each in [updated, other] for key in "ab"] == [False, True, True, False]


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


def test_an_engine_whose_plugin_did_not_see_its_files_shares_nothing(storage, caplog):
    assert storage(Pool(1)).batch_set_v1(KEYS, tokens(0, 1, 2)) == [True] * 3
    BEFORE_LOADING.is_seen = False
    assert storage(Pool(2)).batch_exists(KEYS) == 0 and "SGLANG_PLUGINS" in caplog.text
