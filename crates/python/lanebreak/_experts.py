"""The experts that vLLM spreads over data-parallel engines. Each engine's KV depends on them all.

An expert is hashed under its number in the whole model, so engines agree however many ranks they spread it over.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from ._digest import digest


@dataclass
class Experts:
    """One rank's."""

    whole: set[str] = field(default_factory=set)
    """Digests that mean the same on any rank."""
    slices: list[str] = field(default_factory=list)
    """Without expert parallelism, each rank has a slice of every expert. So these mean nothing without the rank."""
    tensors: list[Any] = field(default_factory=list)
    """Those that differ from rank to rank: the experts, and the tables of where they are."""
    unreadable: list[str] = field(default_factory=list)


def read_experts(model: Any) -> Experts:
    found = Experts()
    for name, layer in model.named_modules():
        if "_expert_map" not in layer._buffers:
            continue
        found.tensors += layer._parameters.values()
        found.tensors += [table for key, table in layer._buffers.items() if "expert_" in key]
        for part, tensors in _parts(layer):
            each = digest({f"{name}[{part}]": tensors})
            found.unreadable += each.unreadable
            if layer._buffers["_expert_map"] is None:
                found.slices.append(each.hex)
            else:
                found.whole.add(f"{name}[{part}] {each.hex}")
    return found


def _parts(layer: Any) -> Iterator[tuple[object, dict[str, Any]]]:
    """Each expert's rows by its number, and then the parameters that have no row for each."""
    rest = {name: each for name, each in layer._parameters.items() if each is not None}
    if (places := layer._buffers["_expert_map"]) is not None:
        numbers = {row: number for number, row in enumerate(places.tolist()) if row >= 0}
        stacks = {name: rest.pop(name) for name in list(rest) if rest[name].shape[:1] == (len(numbers),)}
        for row, number in numbers.items():
            yield number, {name: stack.data[row] for name, stack in stacks.items()}
    yield "all", rest
