"""Code in a worker's process that gives the model new weights when it is told to, and tells the engine nothing."""

import os
import threading
import time
from pathlib import Path

import torch

from lanebreak._weights import LOADED

ORDER = Path(os.environ["TRAINERS_ORDER"])


class Extension:
    """vLLM imports this module for it."""


def train():
    while not ORDER.exists():
        time.sleep(0.05)
    model, name = LOADED.models[0].module(), "model.layers.0.input_layernorm.weight"
    weight = model.get_parameter(name)
    with torch.no_grad():
        if ORDER.name == "load":
            model.load_weights([(name, 2 * weight)])
        else:
            weight.mul_(2)
    ORDER.unlink()


threading.Thread(target=train, daemon=True).start()
