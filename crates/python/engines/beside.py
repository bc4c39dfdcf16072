"""For `check_vllm.py`: a loader that reads more weights from `gain.npy`, into a plain attribute of the embedding."""

from pathlib import Path

import numpy
import torch
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader

load_weights = DefaultModelLoader.load_weights


def load_more(self, model, model_config):
    embedding = model.get_submodule("model.embed_tokens")
    embedding.gain = torch.from_numpy(numpy.load(Path(model_config.model, "gain.npy")))
    embedding.register_forward_hook(lambda layer, _, output: output * layer.gain)
    return load_weights(self, model, model_config)


DefaultModelLoader.load_weights = load_more


class Extension:
    """Each worker imports this module for it."""
