"""Which engines the connector supports, and what a prefill worker and a decode worker must agree on.

Pages are copied as bytes, so both ends must mean the same by them. Whatever would need more is refused at start.
"""

import hashlib
import os
from collections.abc import Mapping, Set
from typing import Any, TypeAlias

from .._weights import BEFORE_LOADING, identify
from ..errors import SetupError
from ._start import have_files_changed

Layout: TypeAlias = Mapping[str, str]
"""Everything that gives a page its meaning, by name."""

_WHOLE_HISTORIES = {"FullAttentionSpec", "MLAAttentionSpec"}
_PARALLELISM = ["pipeline_parallel_size", "decode_context_parallel_size", "prefill_context_parallel_size"]
# GPU copies move this many bytes at a time.
_WORD_BYTES = 8
# By the part of vLLM's configuration that has them. Some rotary embeddings are scaled by `max_model_len`.
_OF_THE_MODEL = """model revision code_revision model_impl model_class_overrides quantization quantization_config dtype
max_model_len disable_sliding_window""".split()
_OF_LOADING = ["load_format", "ignore_patterns"]
# Where a model's configuration names other models, whose weights it loads.
_OTHER_MODELS = ["text_model_id", "audio_model_id"]
_OF_MEDIA = ["mm_processor_kwargs", "media_io_kwargs", "video_pruning_rate"]
_OF_ADAPTERS = ["target_modules", "enable_tower_connector_lora", "enable_mixed_moe_lora_format"]
# A longer fact is compared by its hash.
_MAX_FACT_CHARACTERS = 100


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
    if config.kv_transfer_config.kv_connector_extra_config.get("lanebreak", {}).get("without_keys"):
        raise unsupported("without_keys: any client could then have a decoder load and cache KV of its own")
    # A token's KV then depends on the tokens after it, so that of a prefix is of no use.
    if config.attention_config.use_non_causal:
        raise unsupported("non-causal attention")
    groups = kv_cache_config.kv_cache_groups
    for group in groups:
        if group.host_resident:
            raise unsupported("a host-resident KV cache group")
        by_layer = getattr(group.kv_cache_spec, "kv_cache_specs", {"all": group.kv_cache_spec})
        for spec in by_layer.values():
            if type(spec).__name__ not in _WHOLE_HISTORIES:
                raise unsupported(f"layers with a {type(spec).__name__}")
            if getattr(spec, "non_causal", False):
                raise unsupported("non-causal attention")
            if spec.tokens_per_state != 1:
                raise unsupported(f"a compressed KV cache (tokens_per_state={spec.tokens_per_state})")
    if len(groups) != 1:
        raise unsupported(f"a model with {len(groups)} KV cache groups")


def model_facts(config: Any) -> Layout:
    """The weights and settings that decide which KV a prompt has."""
    model = config.model_config
    facts = {name: getattr(model, name) for name in _OF_THE_MODEL}
    facts["revision"] = getattr(model.revision, "resolved", model.revision)
    facts |= {name: getattr(config.load_config, name) for name in _OF_LOADING}
    facts["the pattern of the shards"] = (config.load_config.model_loader_extra_config or {}).get("pattern")
    facts["the identity of the weights"] = weights_of(model, config)
    # As the model was built from it, so with any `hf_overrides`.
    facts |= {f"the model's {name}": value for name, value in model.hf_config.to_dict().items()}
    facts.pop("the model's transformers_version", None)
    # An engine that takes no media or adapters agrees with one that has their defaults.
    for part, names in [(model.multimodal_config, _OF_MEDIA), (config.lora_config, _OF_ADAPTERS)]:
        facts |= {name: value for name in names if part and (value := getattr(part, name))}
    if "video_pruning_rate" in facts:
        facts["video_pruning_method"] = model.multimodal_config.video_pruning_method
    return {name: _in_words(fact) for name, fact in facts.items()}


def weights_tag(config: Any) -> str | None:
    tag: str | None = config.kv_transfer_config.kv_connector_extra_config.get("weights_tag")
    return tag


def weights_of(model: Any, config: Any, loading: Any = None) -> str:
    """Of the engine's model, or of its draft's."""
    doubts = [f"some come from its {name}" for name in _OTHER_MODELS if getattr(model.hf_config, name, None)]
    if os.getenv("VLLM_ELASTIC_EP_SCALE_UP_LAUNCH") == "1":
        doubts.append("they come from the engines that it has joined")
    if unseen := BEFORE_LOADING.doubt("VLLM_PLUGINS"):
        doubts.append(unseen)
    return identify(
        # For an object store, `model` is a copy of the configuration alone.
        model.model_weights or model.model,
        weights_tag(config),
        revision=model.revision,
        load_format=(loading or config.load_config).load_format,
        in_vllm=True,
        download_dir=(loading or config.load_config).download_dir,
        doubt=", and ".join(doubts),
        have_changed=lambda: have_files_changed(model, config),
    )


def _in_words(fact: object) -> str:
    """The same in every process, whatever order it was given in."""
    if isinstance(fact, Mapping):
        words = str(sorted(f"{name}={_in_words(value)}" for name, value in fact.items()))
    else:
        words = str(sorted(map(str, fact)) if isinstance(fact, Set) else fact)
    if len(words) <= _MAX_FACT_CHARACTERS:
        return words
    return f"the hash {hashlib.sha256(words.encode()).hexdigest()[:16]}"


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
