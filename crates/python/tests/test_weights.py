"""Which weights are taken for the same, and which for no others."""

import gc
import sys
import weakref
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy
import pytest
from models import TORCH, Module, Parameter, Tensor, Unset, model, pack, vllm_config

from lanebreak import _plugins
from lanebreak._weights import LOADED
from lanebreak.vllm._layout import weights_of


@pytest.fixture
def identity(engines):
    def identity(*modules, meanwhile=lambda module: None, has_plugin=True, **settings):
        engines.vllm(config := vllm_config(**settings), *modules, meanwhile=meanwhile, has_plugin=has_plugin)
        return weights_of(config)

    return identity


def test_equal_weights_are_the_same_wherever_they_came_from(identity):
    elsewhere = {"path": "s3://copy", "load_format": "pt", "model": {"revision": "another"}}
    hf = {"_name_or_path": "copy", "text_config": {"_name_or_path": "copy"}}
    assert identity(model(), hf={"text_config": {}}) == identity(model(), hf=hf, **elsewhere)


@pytest.mark.parametrize("shape", [(20_000_000,), (5, 4_000_000), (2, 10_000_000)])
def test_one_weight_anywhere_tells_two_models_apart(identity, shape):
    weights, found = numpy.zeros(shape, numpy.uint8), set()
    places = [0, (8 << 20) - 1, 8 << 20, 10_000_000, weights.size - 1]
    for place in [None, None, *places]:
        weights.fill(0)
        if place is not None:
            weights.flat[place] = 1
        found.add(identity(model(weights)))
    assert len(found) == 1 + len(places)


class Holder:
    """A class of the model's own, which is no layer."""

    __module__ = Module.__module__

    def __init__(self, held):
        self.held = held


class AudioConfig(Holder):
    __module__ = Module.__module__


HOLDERS = {
    "a parameter": Parameter,
    "an attribute": Tensor,
    "an array": numpy.array,
    "a list": lambda values: [None, Tensor(values)],
    "a dictionary": lambda values: {"head": (Tensor(values),)},
    "an object": lambda values: Holder(Tensor(values)),
    "a layer in a list": lambda values: [Module(weight=Parameter(values))],
    "a part's configuration": lambda values: AudioConfig(int(values[0])),
    "a float": lambda values: float(values[0]),
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_weights_from_a_file_of_any_kind_count_wherever_the_model_keeps_them(identity, tmp_path, holder):
    def start(*values):
        numpy.save(tmp_path / "head.npy", values)
        return identity(model(head=HOLDERS[holder](numpy.load(tmp_path / "head.npy"))), path=str(tmp_path))

    assert start(1, 2) == start(1, 2) != start(3, 2)


def test_files_speak_only_by_what_was_loaded_from_them(identity, tmp_path):
    """The file is changed as it is loaded, and put back with its times. A mount or another host can do the same."""

    def start(while_loading):
        def load(module):
            file.write_bytes(while_loading)
            module._parameters["head"] = Parameter(list(file.read_bytes()))
            file.write_bytes(b"old")

        return identity(model(), meanwhile=load, path=str(tmp_path))

    file = tmp_path / "model.safetensors"
    assert start(b"old") == start(b"old") != start(b"new")


def test_names_shapes_types_ties_classes_and_configurations_count(identity):
    class Other(Module):
        __module__ = Module.__module__

    zeros, tied = numpy.zeros(4, "i2"), Parameter([1])
    found = [
        *(identity(model(each)) for each in [zeros, zeros.reshape(2, 2), zeros.view("f2"), zeros[:2]]),
        identity(Module(a=Parameter([1]), b=Parameter([2]))),
        identity(Module(a=Parameter([2]), b=Parameter([1]))),
        identity(Module(a=tied, b=Parameter([2]), c=tied)),
        identity(Module(a=tied, b=(other := Parameter([2])), c=other)),
        identity(Other(a=Parameter([1]), b=Parameter([2]))),
        identity(model()),
        identity(model(), hf={"rope_theta": 500}),
        identity(model(), quant_config=SimpleNamespace(group_size=64)),
        identity(model(), quant_config=SimpleNamespace(group_size=128)),
    ]
    assert len(set(found)) == len(found)


def test_scratch_space_ranks_and_the_engines_own_objects_do_not_count(identity):
    class Engine:
        def __init__(self, batch):
            self.addresses = Tensor([batch])

    def start(batch):
        loop = []
        loop.append(loop)
        module = model(scratch=Tensor(numpy.zeros(batch)), batch=batch, engine=Engine(batch), loop=loop)
        return identity(module, quant_config=SimpleNamespace(kernel=object()))

    assert start(8) == start(16)


def test_a_models_own_code_counts_by_the_copy_that_runs(identity, tmp_path, monkeypatch):
    def start(folder, code, helper, order=(0, 1)):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "modeling.py").write_text(code)
        (tmp_path / folder / "helper.py").write_text(helper)
        name = f"transformers_modules.{folder}.modeling"
        vars(module := type(sys)(name))["__file__"] = str(tmp_path / folder / "modeling.py")
        monkeypatch.setitem(sys.modules, name, module)
        return identity(type("Own", (Module,), {"__module__": name})(order=order), tag="a")

    imports = Unset(get_relative_import_files=lambda file: [file.replace("modeling.py", "helper.py")])
    monkeypatch.setitem(sys.modules, "transformers.dynamic_module_utils", imports)
    assert start("a", "old", "old") == (old := start("b", "old", "old"))
    assert (
        len({old, start("c", "new", "old"), start("d", "old", "new"), start("e", "old", "old", (1, 0))}) == 4
    )


def test_a_draft_model_counts_though_it_refers_to_the_packed_layers_of_its_target(identity):
    def start(weights):
        target = model()
        return identity(target, model(weights, target=[target]), speculative_config=Unset(method="eagle"))

    assert start([1]) == start([1]) != start([2])


def test_a_draft_model_with_no_kv_does_not_count(engines, identity):
    alone = identity(model())
    for method, drafts in [("medusa", [model([9])]), ("ngram", [])]:
        engines.vllm(config := vllm_config(speculative_config=Unset(method=method)), model(), *drafts)
        config.speculative_config.draft_model_config = LOADED.models[-1].config
        assert weights_of(config) == alone


def fail_to_read(module):
    module._modules["layer"]._parameters["weight"].data = None


UNKNOWN = {
    "packed as they load": {"meanwhile": lambda module: pack(module._modules["layer"])},
    "moved away as they load": {"meanwhile": lambda module: module._modules["layer"]._parameters.clear()},
    "on no device": {
        "meanwhile": lambda module: setattr(module._modules["layer"]._parameters["weight"], "is_meta", True)
    },
    "placeholders": {"load_format": "dummy"},
    "a draft's that were not shown": {"speculative_config": Unset(method="eagle")},
    "experts in elastic engines": {
        "parallel_config": Unset(data_parallel_size=2, enable_elastic_ep=True),
        "model": {"is_moe": True},
    },
    "an error": {"meanwhile": fail_to_read},
    "no plugin": {"has_plugin": False},
}


@pytest.mark.parametrize("why", UNKNOWN)
def test_weights_that_cannot_be_read_equal_no_others_unless_a_tag_vouches(identity, caplog, why):
    def start(**settings):
        return identity(model(), **{"path": why} | UNKNOWN[why] | settings)

    assert (
        start() != start()
        and f"the KV of {why} is not shared" in caplog.text
        and "weights_tag" in caplog.text
    )
    assert start(tag="a") == start(tag="a")
    assert len({start(tag="a"), start(tag="b"), start(tag="a", path="another")}) == 3


def test_a_loader_that_shows_only_the_draft_leaves_the_weights_unknown(engines):
    config = vllm_config(speculative_config=Unset(method="eagle"))
    engines.vllm(config, model(), model(), model())
    del LOADED.models[0]
    assert weights_of(config) != weights_of(config)


def test_an_engine_that_has_its_weights_from_those_that_it_joined_equals_none(identity, monkeypatch):
    monkeypatch.setenv("VLLM_ELASTIC_EP_SCALE_UP_LAUNCH", "1")
    assert identity(model()) != identity(model())


@pytest.mark.parametrize("settings", [{}, {"load_format": "dummy"}, UNKNOWN["packed as they load"]])
def test_a_tag_does_not_hide_that_readable_tensors_differ(identity, settings):
    one, other = (identity(model(head=Parameter([each])), tag="a", **settings) for each in [1, 2])
    assert one != other


@pytest.fixture
def spread(identity, monkeypatch):
    """Starts a data-parallel engine for each model, and gives their identities."""

    def spread(*makers, **settings):
        def gather(ranks, mine, group):
            sent.append(mine)
            ranks[:] = sent[: len(ranks)]

        sent, group = [], Unset(world_size=len(makers))
        monkeypatch.setitem(sys.modules, "vllm.distributed", Unset(get_ep_group=lambda: group))
        monkeypatch.setattr(TORCH, "distributed", Unset(all_gather_object=gather), raising=False)
        settings |= {"parallel_config": Unset(data_parallel_size=len(makers)), "model": {"is_moe": True}}
        # The first round only learns what each rank sends.
        return [identity(make(), **settings) for make in makers * 2][len(makers) :]

    return spread


def with_experts(rows, places=None, shared=1):
    experts = Module(w13_weight=Parameter(rows))
    experts._buffers["_expert_map"] = places and Tensor(places)
    return model(experts=experts, shared_experts=model([shared]))


def expert_parallel(experts, ranks, shared=1):
    each = len(experts) // ranks

    def make(first):
        places = [number - first if 0 <= number - first < each else -1 for number in range(len(experts))]
        return with_experts([[weight] for weight in experts[first : first + each]], places, shared)

    return [partial(make, rank * each) for rank in range(ranks)]


@pytest.mark.parametrize("tag", [None, "a"])
def test_data_parallel_engines_agree_however_they_spread_their_experts(spread, tag):
    two, four = (spread(*expert_parallel([1, 2, 3, 4], ranks), tag=tag) for ranks in [2, 4])
    assert len({*two, *four}) == 1
    # Each rank has a slice of every expert.
    assert len(set(spread(partial(with_experts, [1]), partial(with_experts, [2, 3]), tag=tag))) == 1


@pytest.mark.parametrize("tag", [None, "a"])
def test_an_expert_of_another_data_parallel_engine_counts_whatever_a_tag_says(spread, tag):
    cases = [expert_parallel(experts, 2) for experts in [[1, 2, 3, 4], [1, 2, 3, 5], [1, 2, 4, 3]]]
    cases.append(expert_parallel([1, 2, 3, 4], 2, shared=2))
    cases.append([cases[0][0], cases[-1][1]])
    # Each rank has a slice of every expert, or layers that do not say where their experts are.
    for make in [with_experts, model]:
        cases += [[partial(make, [each]) for each in ranks] for ranks in [(1, 2, 3), (1, 2, 4), (1, 3, 2)]]
    found = [spread(*case, tag=tag)[0] for case in cases]
    assert len(set(found)) == len(found) and found == [spread(*case, tag=tag)[0] for case in cases]


def test_tagged_elastic_engines_agree_though_each_holds_other_experts(identity):
    def start(rows, shared=1):
        return identity(with_experts(rows, shared=shared), tag="a", **UNKNOWN["experts in elastic engines"])

    assert start([1]) == start([2, 3]) != start([1], shared=2)


def test_an_expert_that_another_engine_cannot_read_makes_the_weights_unknown(spread):
    ranks = partial(with_experts, [[1]], [0, -1]), partial(with_experts, [], [-1, 0])
    assert spread(*ranks)[0] != spread(*ranks)[0]


def test_an_encoder_that_vllm_will_never_run_does_not_make_the_weights_unknown(identity):
    """As with `--language-model-only`."""

    def start():
        (weight := Parameter([1])).is_meta = True
        missing = type("StageMissingLayer", (Module,), {})()
        missing.module = Module(weight=weight)
        return identity(model(visual=missing))

    assert start() == start()


FOREIGN = {
    "a model": ("a_plugin", Module, lambda own: own),
    "a remote layer": ("transformers_modules.own", Module, lambda own: model(head=own)),
    "a method of quantization": ("a_plugin", object, lambda own: model(quant_method=own)),
}


@pytest.mark.parametrize("what", FOREIGN)
def test_code_that_is_not_the_engines_is_shared_only_by_a_tag(identity, monkeypatch, caplog, what):
    """It may keep what it reads from a file in a closure, a global or a string, or read that at its first step."""

    def start(gain, **settings):
        home, base, put_in_a_model = FOREIGN[what]
        own = type("Own", (base,), {"__module__": home, "create_weights": lambda self: gain})
        return identity(put_in_a_model(own()), path=what, **settings)

    monkeypatch.setattr("lanebreak._digest._digest_of_code", str)
    assert start(1) != start(2) and "its class Own is not the engine's" in caplog.text
    assert start(1, tag="a") == start(1, tag="a")


def test_a_vllm_that_does_not_use_lanebreak_is_left_alone(engines):
    engines.vllm(vllm_config(kv_transfer_config=Unset(kv_connector="NixlConnector")), model())
    loader = sys.modules["vllm.model_executor.model_loader.base_loader"]
    assert not LOADED.models and not hasattr(loader.initialize_model, "__wrapped__")
    sys.modules["vllm.v1.worker.worker_base"].WorkerBase("a configuration of another version")


def test_a_model_is_built_with_zeros_in_the_memory_that_is_never_loaded(engines, monkeypatch):
    """`engines/check_digest.py` shows what the context does to PyTorch's allocations."""
    monkeypatch.setattr("lanebreak._digest.zeroed_allocations", lambda: context)
    context, entered = MagicMock(), []
    LOADED.start()
    LOADED.build(lambda: entered.append(context.__enter__.called) or model(), None, None)
    assert entered == [True] and context.__exit__.called


def test_a_process_forgets_its_last_engines_weights_as_it_starts_another(engines):
    engines.vllm(config := vllm_config(), model())
    sys.modules["vllm.v1.worker.worker_base"].WorkerBase(Unset(kv_transfer_config="another connector"))
    assert weights_of(config) != weights_of(config)


def test_a_model_is_not_kept_alive(engines):
    engines.vllm(config := vllm_config(), module := model())
    before, module = weights_of(config), weakref.ref(module)
    engines._alive.clear()
    sys.modules["vllm.model_executor.model_loader.base_loader"].__dict__.clear()
    _plugins._follow_vllm.cache_clear()
    gc.collect()
    assert module() is None and weights_of(config) == before


def test_a_model_that_foreign_code_has_altered_shares_with_no_unaltered_one(engines, request):
    engines.vllm(config := vllm_config(), model(head=(head := Tensor([1.0]))))
    before = weights_of(config)
    assert weights_of(config) == before
    head.data[0] = 2
    request.applymarker(pytest.mark.xfail(reason="bug-engines-share-kv-though-other-code-altered-a-model"))
    assert weights_of(config) != before


def test_tensors_that_foreign_code_writes_after_the_loading_keep_their_identity(engines):
    """This is the guide's precondition: nothing in the process can see such a write. The journal has the argument."""
    engines.vllm(config := vllm_config(), model(head=(head := Tensor([1.0]))))
    before = weights_of(config)
    head.data[0] = 2
    assert weights_of(config) == before
    engines.vllm(config, model(head=head))
    assert weights_of(config) != before
