"""Which engines the connector supports, and what a prefill worker and a decode worker must agree on.

Pages are copied as bytes, so both ends must mean the same by them. Whatever would need more is refused at start.
"""

from collections.abc import Mapping
from typing import Any, TypeAlias

from ..errors import SetupError

Layout: TypeAlias = Mapping[str, str]
"""Everything that gives a page its meaning, by name."""

_WHOLE_HISTORIES = {"FullAttentionSpec", "MLAAttentionSpec"}
_PARALLELISM = ["pipeline_parallel_size", "decode_context_parallel_size", "prefill_context_parallel_size"]
# GPU copies move this many bytes at a time.
_WORD_BYTES = 8


def unsupported(what: str) -> SetupError:
    return SetupError(f"LanebreakConnector does not support {what}")


def check_engine(config: Any, kv_cache_config: Any) -> None:
    for name in _PARALLELISM:
        if (degree := getattr(config.parallel_config, name)) != 1:
            raise unsupported(f"{name}={degree}")
    if config.speculative_config and config.speculative_config.uses_draft_kv_cache():
        raise unsupported(
            f"speculative decoding by {config.speculative_config.method}, which has KV of its own"
        )
    if config.kv_transfer_config.kv_connector_extra_config.get("bidirectional_kv_xfer"):
        raise unsupported("bidirectional_kv_xfer")
    groups = kv_cache_config.kv_cache_groups
    for group in groups:
        if group.host_resident:
            raise unsupported("a host-resident KV cache group")
        by_layer = getattr(group.kv_cache_spec, "kv_cache_specs", {"all": group.kv_cache_spec})
        for spec in by_layer.values():
            if type(spec).__name__ not in _WHOLE_HISTORIES:
                raise unsupported(f"layers with a {type(spec).__name__}")
            if spec.tokens_per_state != 1:
                raise unsupported(f"a compressed KV cache (tokens_per_state={spec.tokens_per_state})")
    if len(groups) != 1:
        raise unsupported(f"a model with {len(groups)} KV cache groups")


def page_geometry(name: str, tensor: Any, blocks: int, layout_name: str) -> tuple[int, int]:
    """The bytes in a layer's page, and how many such pages lie from one block to the next.

    The tensor's first dimension counts the attention kernel's blocks, of which several may make one of vLLM's.
    """
    shape, strides, item_bytes = tuple(tensor.shape), tuple(tensor.stride()), tensor.element_size()
    refusal = unsupported(
        f"the KV cache layout {layout_name}: {name} has the shape {shape} and strides {strides}, so its pages are "
        "not each in one piece and evenly spaced. Set VLLM_KV_CACHE_LAYOUT=LBHNC"
    )
    items = 1
    for stride, length in sorted(zip(strides[1:], shape[1:], strict=True)):
        if length > 1 and stride != items:
            raise refusal
        items *= length
    parts, left_over = divmod(shape[0], blocks)
    if (
        left_over
        or strides[0] % items
        or (parts > 1 and strides[0] != items)
        or items * item_bytes % _WORD_BYTES
    ):
        raise refusal
    return parts * items * item_bytes, strides[0] // items


def differences(there: Layout, here: Layout) -> str:
    """In words, as a decoder sees them. Empty if there are none."""
    names = sorted(name for name in {*there, *here} if there.get(name) != here.get(name))
    return "; ".join(f"{name} is {there.get(name)} there and {here.get(name)} here" for name in names)
