"""Stand-ins for PyTorch's modules and for the engines' loaders, which run the package's real plugins.

`engines/check_digest.py` has the real PyTorch, and `scripts/check-vllm` and `scripts/check-sglang` the real loaders.
"""

import contextlib
import importlib
import sys
from importlib.metadata import entry_points
from types import ModuleType, SimpleNamespace

import numpy

from lanebreak._weights import LOADED


class Unset(SimpleNamespace):
    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)


class Tensor:
    layout, is_quantized, is_nested, is_meta = "strided", False, False, False
    _version = 0

    def __init__(self, values):
        self.data = numpy.array(values)
        self.dtype, self.shape, self.nbytes = self.data.dtype, self.data.shape, self.data.nbytes

    def is_inference(self):
        return False

    def add_(self, step):
        self.data, self._version = self.data + step, self._version + 1

    def numel(self):
        return self.data.size

    def tolist(self):
        return self.data.tolist()


class Parameter(Tensor):
    pass


class Module:
    __module__ = "vllm.model_executor.models.stand_in"

    def __init__(self, **parts):
        self._parameters = {name: part for name, part in parts.items() if isinstance(part, Parameter)}
        self._modules = {name: part for name, part in parts.items() if isinstance(part, Module)}
        self._buffers = {}
        vars(self).update(
            {name: parts[name] for name in parts.keys() - self._parameters.keys() - self._modules.keys()}
        )

    def load_weights(self, weights):
        for name, values in weights:
            dict(self.named_parameters())[name].data = numpy.array(values)

    def modules(self):
        return [self, *(each for child in self._modules.values() for each in child.modules())]

    def named_modules(self, name=""):
        yield name, self
        for key, child in self._modules.items():
            yield from child.named_modules(f"{name}.{key}")

    def named_parameters(self, remove_duplicate=True):
        yield from self._parameters.items()
        for prefix, child in self._modules.items():
            yield from ((f"{prefix}.{name}", each) for name, each in child.named_parameters())


TORCH = SimpleNamespace(
    Tensor=Tensor,
    strided="strided",
    nn=SimpleNamespace(
        Module=Module, Parameter=Parameter, parameter=SimpleNamespace(is_lazy=lambda _: False)
    ),
    overrides=SimpleNamespace(TorchFunctionMode=contextlib.nullcontext),
)


def model(weights=(1, 2, 3), **more):
    return Module(layer=Module(weight=Parameter(weights)), **more)


def loaded_model():
    return LOADED.models[0].module()


# How a trainer in the engine's process gives its model new weights.
TRAININGS = [
    lambda module: module.load_weights([("layer.weight", [7])]),
    lambda module: dict(module.named_parameters())["layer.weight"].add_(1),
]


def pack(module):
    """As vLLM does on a CPU: the weights move to a kernel's own object."""
    for layer in module.modules():
        layer._parameters = {name: Parameter([]) for name in layer._parameters}


class Engines:
    """Each method loads a model as a new process of that engine would."""

    def __init__(self, monkeypatch):
        self._monkeypatch, self._alive = monkeypatch, []
        monkeypatch.setitem(sys.modules, "torch", TORCH)
        importlib.import_module("lanebreak._digest")

    def vllm(self, config, *modules, meanwhile=lambda module: None, has_plugin=True):
        """The first module is the engine's model, and any other a draft."""

        class WorkerBase:
            def __init__(self, vllm_config):
                pass

        self._provide("vllm.v1.worker.worker_base", WorkerBase=WorkerBase)
        loader = self._provide(
            "vllm.model_executor.model_loader.base_loader",
            initialize_model=lambda vllm_config, model_config: module,
            process_weights_after_loading=lambda model, model_config: pack(model),
        )
        self._begin("vllm.general_plugins" if has_plugin else None, modules)
        WorkerBase(vllm_config=config)
        for module in modules:
            settings = config.model_config if module is modules[0] else Unset(hf_config=Unset(to_dict=dict))
            assert loader.initialize_model(vllm_config=config, model_config=settings) is module
            meanwhile(module)
            loader.process_weights_after_loading(module, settings)

    def sglang(
        self, module, hf=(), adapters=(), is_by_default=True, is_built_elsewhere=False, has_plugin=True
    ):
        class Scheduler:
            pass

        class DefaultModelLoader:
            postprocess_weights = staticmethod(lambda model, target_device: pack(model))

        class ModelRunner:
            def load_model(self):
                if is_built_elsewhere:
                    self.model = module
                    return
                self.model = loader._initialize_model(Unset(hf_config=Unset(to_dict=dict(hf).copy)), None)
                if is_by_default:
                    DefaultModelLoader().postprocess_weights(self.model, None)

        class LoRAAdapter(Module):
            def initialize_weights(self):
                self.weights = {"lora_A": Tensor(self.on_disk)}

        self._provide("sglang.srt.managers.scheduler", Scheduler=Scheduler)
        self._provide("sglang.srt.model_executor.model_runner", ModelRunner=ModelRunner)
        self._provide("sglang.srt.lora.lora", LoRAAdapter=LoRAAdapter)
        loader = self._provide(
            "sglang.srt.model_loader.loader",
            _initialize_model=lambda *_: module,
            DefaultModelLoader=DefaultModelLoader,
        )
        adapters = [LoRAAdapter(uid=uid, on_disk=weights) for uid, weights in dict(adapters).items()]
        self._begin("sglang.srt.plugins" if has_plugin else None, [module, *adapters])
        Scheduler()
        ModelRunner().load_model()
        for adapter in adapters:
            adapter.initialize_weights()

    def _begin(self, plugins, modules):
        self._alive += modules
        LOADED.forget()
        if plugins:
            entry_points(group=plugins)["lanebreak"].load()()

    def _provide(self, name, **contents):
        vars(module := ModuleType(name)).update(contents)
        self._monkeypatch.setitem(sys.modules, name, module)
        return module


def vllm_config(path="model", hf=(), tag=None, load_format="auto", model=(), **parts):
    hf = dict(hf)
    model = Unset(model=path, hf_config=Unset(model_type="llama", to_dict=hf.copy), **dict(model))
    extra = {"weights_tag": tag}
    defaults = {
        "kv_transfer_config": Unset(kv_connector="LanebreakConnector", kv_connector_extra_config=extra),
        "parallel_config": Unset(data_parallel_size=1),
        "compilation_config": Unset(static_forward_context={}),
        **{f"{part}_config": Unset() for part in ["cache", "attention", "device"]},
    }
    return Unset(model_config=model, load_config=Unset(load_format=load_format), **defaults | parts)
