"""For `check_vllm.py`: a Llama whose own loader reads more weights from `gain.npy`, into a plain attribute."""

from pathlib import Path

import numpy
import torch
from vllm.model_executor.models.llama import LlamaForCausalLM, LlamaModel

load_weights, embed = LlamaForCausalLM.load_weights, LlamaModel.embed_input_ids


def load_more(self, weights):
    self.model.gain = torch.from_numpy(numpy.load(Path(self.config.name_or_path, "gain.npy")))
    return load_weights(self, weights)


LlamaForCausalLM.load_weights = load_more
LlamaModel.embed_input_ids = lambda self, tokens: embed(self, tokens) * self.gain


class Extension:
    """Each worker imports this module for it."""
