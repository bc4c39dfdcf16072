"""The modules of the vLLM connector that import vLLM or PyTorch, on stand-ins for those."""

import importlib
import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy
import pytest
from models import TRAININGS, Unset, model, vllm_config
from stand_ins import request

from lanebreak.errors import SetupError
from lanebreak.vllm._layout import differences, weights_of
from lanebreak.vllm._pools import Layer

ABSENT = """torch vllm vllm.distributed vllm.distributed.kv_transfer.kv_connector.utils
vllm.distributed.kv_transfer.kv_connector.v1.base vllm.v1.metrics.cache_hit_source vllm.v1.request
vllm.v1.engine.core vllm.lora.utils vllm.transformers_utils.repo_utils huggingface_hub
vllm.v1.core.sched.scheduler""".split()


@pytest.fixture
def load(monkeypatch, engines):
    stand_in = MagicMock(__version__="0.32.0", KVConnectorBase_V1=Base, KVConnectorMetadata=object)
    stand_in.KVConnectorHandshakeMetadata, stand_in.KVConnectorRole.SCHEDULER = object, "scheduler"
    stand_in.envs.VLLM_USE_MODELSCOPE = False
    stand_in.get_hf_file_to_dict = read_json
    for name in ABSENT:
        monkeypatch.setitem(sys.modules, name, stand_in)
    yield lambda name: importlib.import_module(f"lanebreak.vllm.{name}")
    for name in ["_connector", "_tensors"]:
        sys.modules.pop(f"lanebreak.vllm.{name}", None)


def read_json(name, folder, revision):
    return json.loads(file.read_text()) if (file := Path(folder, name)).exists() else None


class Base:
    def __init__(self, *_):
        pass


def new_engine_core():
    """For the next connector. Each engine has a process, and so a class, of its own."""

    class EngineCore:
        def collective_rpc(self, method, timeout=None, work=lambda: None):
            work()
            return [method]

        def sleep(self, level=1, mode="abort"):
            if level >= 1:
                self.reset_prefix_cache(reset_running_requests=True, reset_connector=True)

        def reset_prefix_cache(self, reset_running_requests=False, reset_connector=False):
            return True

        def add_lora(self, lora_request):
            return True

    sys.modules["vllm.v1.engine.core"].EngineCore = EngineCore
    return EngineCore()


def adapter_at(path, weights=None, **fields):
    if weights:
        path.mkdir(exist_ok=True)
        (path / "adapter_model.safetensors").write_text(weights)
    return Unset(**dict(lora_name="a", lora_int_id=1, lora_path=str(path)) | fields)


@pytest.fixture
def layout(load, engines):
    def layout(hf=(), media=(), lora=None, weights=(1, 2), path="model", load_format="auto", **settings):
        hf = {"rope_parameters": {"rope_type": "default", "rope_theta": 10_000}} | dict(hf)
        settings["multimodal_config"] = Unset(**dict(media))
        config = vllm_config(path, hf, load_format=load_format, model=settings, lora_config=lora)
        engines.vllm(config, model(weights))
        connector = object.__new__(load("_connector").LanebreakConnector)
        connector._config, connector._weights = config, weights_of(config)
        connector._block_tokens, connector._engine, connector._cache = 16, Unset(), Unset()
        return connector._layout({"layer": Unset(shape=(1, 2), stride=lambda: (2, 1), device=Unset())})

    return layout


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ({"hf": {"rope_parameters": {"rope_type": "yarn", "rope_theta": 10_000}}}, "rope_parameters"),
        ({"hf": {"text_config": {"many": list(range(10_000))}}}, "text_config"),
        ({"max_model_len": 131_072}, "max_model_len"),
        ({"disable_sliding_window": True}, "disable_sliding_window"),
        ({"media": {"mm_processor_kwargs": {"do_normalize": False}}}, "mm_processor_kwargs"),
        ({"hf_image_processor_config": {"image_mean": 0.25}}, "the image processor"),
        ({"lora": Unset(target_modules=["q_proj"])}, "target_modules"),
        ({"lora": Unset(lora_dtype="float16")}, "lora_dtype"),
        ({"lora": Unset(enable_moe_shared_loras=True)}, "enable_moe_shared_loras"),
        ({"lora": Unset(a_setting_of_a_later_release=1)}, "a_setting_of_a_later_release"),
        ({"weights": (1, 3)}, "the identity of the weights"),
    ],
)
def test_engines_differ_by_name_in_each_setting_that_decides_the_kv(layout, change, name):
    said = differences(layout(), layout(**change))
    assert name in said and len(said) < 300


@pytest.mark.parametrize("name", ["preprocessor", "processor", "video_preprocessor"])
def test_engines_differ_in_how_their_files_have_media_processed(layout, tmp_path, name):
    def start(mean):
        (tmp_path / f"{name}_config.json").write_text(json.dumps({"image_mean": mean}))
        return layout(path=str(tmp_path))

    assert differences(start(0.5), start(0.5)) == ""
    assert f"{name}_config.json" in differences(start(0.5), start(0.25))


def test_engines_agree_despite_what_does_not_decide_the_kv(layout):
    hf = {"rope_parameters": {"rope_theta": 10_000, "rope_type": "default"}}
    hf |= {"transformers_version": "5", "_name_or_path": "copy"}
    other = layout(hf, lora=Unset(max_loras=4), seed=1, path="copy", load_format="pt", revision="another")
    assert differences(layout(), other) == ""


@pytest.mark.parametrize("name", ["LanebreakConnector", "LanebreakLMCacheConnector"])
@pytest.mark.parametrize("version", ["0.31.0", "0.37.0rc1", "1.33.0", "dev"])
def test_a_release_of_vllm_that_is_not_supported_is_refused_before_it_is_imported(monkeypatch, name, version):
    monkeypatch.setitem(sys.modules, "vllm", SimpleNamespace(__version__=version))
    with pytest.raises(SetupError, match=f"{name} supports vLLM 0.32 to 0.36, and this is {version}"):
        getattr(importlib.import_module("lanebreak.vllm"), name)


@pytest.mark.parametrize("version", ["0.34.0", "0.36.0+cpu"])
def test_an_lmcache_that_does_not_fit_the_vllm_is_refused_by_name(monkeypatch, version):
    monkeypatch.setitem(sys.modules, "vllm", SimpleNamespace(__version__=version))
    monkeypatch.setitem(sys.modules, "lmcache", SimpleNamespace(__version__="0.5.7.post1"))
    with pytest.raises(SetupError, match="LMCache 0.5.7.post1 needs vLLM 0.32 or 0.33, and this is"):
        _ = importlib.import_module("lanebreak.vllm").LanebreakLMCacheConnector


@pytest.fixture
def engine(load):
    def engine(tag=None, has_caches=True):
        module, core, config = load("_connector"), new_engine_core(), MagicMock()
        module.check_engine, module.envs = MagicMock(), Unset(VLLM_NIXL_SIDE_CHANNEL_PORT=5600)
        module.envs.VLLM_NIXL_SIDE_CHANNEL_HOST = "localhost"
        config.parallel_config = Unset(tensor_parallel_size=1, data_parallel_index=0)
        config.kv_transfer_config.kv_connector_extra_config = {"weights_tag": tag}
        if not has_caches:
            config.cache_config.enable_prefix_caching = False
            config.model_config.multimodal_config.mm_processor_cache_gb = 0
        cache = Unset(kv_cache_groups=[Unset(kv_cache_specs={}, block_size=16, manager_cls=object)])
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


@pytest.mark.parametrize("role", ["prefill", "decode"])
def test_an_adapter_is_seen_by_a_request_that_transfers_no_kv(engine, tmp_path, role):
    used, adapter = engine(), adapter_at(tmp_path, "old")
    used.on_new_request(request("ordinary", None, lora_request=adapter))
    adapter_at(tmp_path, "newer")
    prefill, decode = (used, engine()) if role == "prefill" else (engine(), used)
    assert not is_loaded(decode, offer(prefill, adapter), adapter)


def test_media_that_vllm_only_numbers_are_known_by_their_contents(engine):
    def image(number, pixels):
        array = numpy.array(pixels)
        tensor = MagicMock(dtype=array.dtype, shape=array.shape, is_floating_point=lambda: False)
        tensor.contiguous().numpy.return_value = array
        data = pixels and {"pixel_values": Unset(data=[tensor])}
        return [Unset(identifier=f"renderer0-mm-{number}-image-0", mm_position=Unset(offset=3), data=data)]

    def loads(theirs, ours):
        done, decode = request("p", {"do_remote_decode": True}, mm_features=theirs), engine(has_caches=False)
        params = engine(has_caches=False)._scheduler.finished(done, range(10), completed=True)
        decode.on_new_request(waiting := request("d", params, mm_features=ours))
        return decode.get_num_new_matched_tokens(waiting, 0)[0] > 0

    assert not loads(image(1, [1, 2]), image(1, [1, 3])) and not loads(image(1, None), image(1, None))
    assert loads(image(1, [1, 2]), image(2, [1, 2]))


@pytest.mark.parametrize("prefill_has_caches", [False, True])
@pytest.mark.parametrize("decode_has_caches", [False, True])
def test_a_decoder_that_is_sent_only_an_images_uuid_and_grid_loads_its_kv(
    engine, prefill_has_caches, decode_has_caches
):
    def image(name, offset=3, **fields):
        data = {key: Unset(data=value) for key, value in (fields | {"grid": [1, 2, 2]}).items()}
        return Unset(identifier=name, mm_position=Unset(offset=offset), data=data)

    def loads(theirs, ours):
        done, decode = (
            request("p", {"do_remote_decode": True}, mm_features=theirs),
            engine(None, decode_has_caches),
        )
        params = engine(None, prefill_has_caches)._scheduler.finished(done, range(10), completed=True)
        decode.on_new_request(waiting := request("d", params, mm_features=ours))
        return decode.get_num_new_matched_tokens(waiting, 0)[0] > 0

    red = image("red", pixels=[1])
    assert loads([red], [image("red")]) and not loads([red], [image("blue")])
    if not (prefill_has_caches or decode_has_caches):
        numbered = [red, image("renderer0-mm-1-image-1", 9, pixels=[2])]
        assert loads(numbered, [image("red"), image("renderer0-mm-2-image-1", 9, pixels=[2])])
        assert not loads(numbered, [image("red"), image("renderer0-mm-1-image-1", 9, pixels=[3])])
        assert not loads(numbered, [image("red"), image("renderer0-mm-1-image-1", 9, embeds=[2])])


def test_an_adapter_whose_relative_folder_has_gone_is_unknown(engine, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    sys.modules["huggingface_hub"].try_to_load_from_cache.side_effect = ValueError(
        "no repository has such a name"
    )
    adapter = adapter_at("./gone")
    assert not is_loaded(engine(), offer(engine(), adapter), adapter)


@pytest.fixture
def hub(load, tmp_path):
    """Its one adapter is downloaded to the returned folder."""
    snapshot, libraries = tmp_path / "snapshot", sys.modules["huggingface_hub"]
    libraries.get_adapter_absolute_path = lambda _: snapshot.exists() or adapter_at(snapshot, "the hub's")
    libraries.try_to_load_from_cache = lambda _, file: str(snapshot / file) if snapshot.exists() else None
    return snapshot


@pytest.mark.parametrize("is_edited", [False, True])
def test_an_adapter_on_a_hub_is_seen_before_a_worker_loads_it(engine, hub, caplog, is_edited):
    first, adapter = engine(), adapter_at("someone/adapter")
    first.core.add_lora(adapter)
    assert not caplog.text
    if is_edited:
        adapter_at(hub, "edited")
    assert is_loaded(engine(), offer(first, adapter), adapter) != is_edited


def test_an_adapter_from_modelscope_is_not_taken_for_its_namesake(engine, hub):
    sys.modules["vllm"].envs.VLLM_USE_MODELSCOPE, adapter = True, adapter_at("someone/adapter")
    assert not is_loaded(engine(), offer(engine(), adapter), adapter)


def test_an_adapter_whose_files_come_after_it_was_added_stays_unknown(engine, tmp_path):
    """A worker may have loaded others in between."""
    late = engine()
    late.core.add_lora(adapter_at(tmp_path))
    adapter = adapter_at(tmp_path, "weights")
    assert not is_loaded(engine(), offer(late, adapter), adapter)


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
    other = engine("tag")
    assert not is_loaded(tagged, offer(other)) and not is_loaded(other, offer(tagged))
    other.core.collective_rpc(method)
    assert is_loaded(tagged, offer(other))


@pytest.mark.parametrize("train", TRAININGS)
def test_an_engine_whose_model_a_trainer_has_altered_neither_gives_nor_loads(engine, engines, train):
    other = engine()
    engines.vllm(vllm_config(), module := model())
    trained = engine()
    model().load_weights([])
    assert is_loaded(trained, offer(other)) and is_loaded(other, offer(trained))
    train(module)
    assert not is_loaded(other, offer(trained)) and not is_loaded(trained, offer(other))


def test_an_update_that_a_tagged_engine_was_told_of_counts_once(engine, engines):
    other = engine("tag")
    engines.vllm(vllm_config(), module := model())
    updated = engine("tag")
    updated.core.collective_rpc("reload_weights", work=lambda: module.load_weights([]))
    other.core.collective_rpc("reload_weights")
    assert is_loaded(updated, offer(other))


@pytest.mark.parametrize("train", TRAININGS)
@pytest.mark.parametrize("first_is_told", [False, True])
def test_tagged_engines_count_updates_that_no_request_came_between(engine, engines, train, first_is_told):
    def updated(times):
        engines.vllm(vllm_config(), module := model())
        tagged = engine("tag")
        tagged.core.collective_rpc("reload_weights") if first_is_told else train(module)
        for _ in range(times - 1):
            train(module)
        return tagged._weights_for(Unset())

    assert updated(1) != updated(2) == updated(2)


@pytest.mark.parametrize("tag", [None, "tag"])
def test_a_worker_counts_its_own_updates(load, engines, tag):
    def fact_after(updates):
        engines.vllm(vllm_config(), module := model())
        connector = object.__new__(load("_connector").LanebreakConnector)
        connector._changes, connector._weights = load("_changes").Changes(tag), "digest"
        connector._worker = connector._get_connector_metadata = connector._receiving_gpu = MagicMock()
        for _ in range(updates):
            module.load_weights([])
        connector.start_load_kv(None)
        return str(connector._worker.amend_layout.call_args)

    assert len({fact_after(updates) for updates in [0, 0, 1, 1, 2]}) == (3 if tag else 4)


def test_new_weights_end_the_offers_that_were_computed_before(engine, load):
    prefill = engine("tag")
    worker = load("_worker").Worker(Unset(), 0, {}, source=None, destination=None, lease_s=600, settings={})

    def released_after(weights):
        worker.amend_layout("weights", weights)
        worker.obey(b"secret", prefill._scheduler.take_orders())
        return worker.take_results().released

    assert not released_after("old")
    offer(prefill)
    assert not released_after("old") and released_after("new") == {"p"}
    offer(prefill)
    assert released_after("newer") == {"p"}
    worker.close()


def test_a_failed_load_is_recomputed_though_the_connector_has_only_a_copy_of_the_settings(engine):
    """So it is under `MultiConnector`."""

    class Scheduler:
        recompute_kv_load_failures = False

        def add_request(self, request):
            return request

    sys.modules["vllm.v1.core.sched.scheduler"].Scheduler = Scheduler
    scheduler, _ = Scheduler(), engine()
    assert scheduler.add_request("any") == "any" and scheduler.recompute_kv_load_failures


@pytest.mark.xfail(reason="bug-recomputing-a-request-with-no-image-kills-its-decoder", raises=AssertionError)
def test_a_request_that_has_left_its_image_out_is_not_recomputed(engine):
    class Scheduler:
        recompute_kv_load_failures = False

        def add_request(self, request):
            decode.on_new_request(request)

    sys.modules["vllm.v1.core.sched.scheduler"].Scheduler = Scheduler
    only_a_grid = {"image_grid_thw": Unset(data=numpy.array([1, 40, 40]))}
    image = Unset(identifier="red", mm_position=Unset(offset=3, length=400), data=only_a_grid)
    scheduler, decode = Scheduler(), engine()
    scheduler.add_request(request("d", None, mm_features=[image]))
    assert not scheduler.recompute_kv_load_failures


@pytest.mark.parametrize("reset", [lambda core: core.reset_prefix_cache(), lambda core: core.sleep(1)])
def test_an_engine_whose_prefix_cache_was_reset_neither_gives_nor_loads(engine, reset):
    """A trainer that writes through `.data` leaves no other trace."""
    trained = engine()
    assert is_loaded(engine(), offer(trained))
    reset(trained.core)
    assert not is_loaded(engine(), offer(trained)) and not is_loaded(trained, offer(engine()))


def test_tagged_engines_share_again_once_both_have_been_reset(engine):
    prefill, decode = engine("tag"), engine("tag")
    assert prefill.core.reset_prefix_cache() is True
    assert not is_loaded(decode, offer(prefill))
    decode.core.reset_prefix_cache()
    assert is_loaded(decode, offer(prefill))


def test_an_engine_that_discarded_its_weights_to_sleep_neither_gives_nor_loads(engine):
    """It wakes with whatever its memory then holds, and serves before it is given weights."""
    sleeper = engine()
    sleeper.core.sleep(0)
    assert is_loaded(engine(), offer(sleeper))
    sleeper.core.sleep(2, "abort")
    assert not is_loaded(engine(), offer(sleeper)) and not is_loaded(sleeper, offer(engine()))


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
