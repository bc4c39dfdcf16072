"""Which engines the connector supports, and what a prefill worker and a decode worker must agree on.

Pages are copied as bytes, so both ends must mean the same by them. Whatever would need more is refused at start.
"""

import hashlib
import os
import platform
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias

from .._plugins import shares_experts
from .._weights import LOADED, all_but, digest_of, plain
from ..errors import SetupError
from ._versions import block_groups, has_draft_kv

Layout: TypeAlias = Mapping[str, str]
"""Everything that gives a page its meaning, by name."""

_WHOLE_HISTORIES = {"FullAttentionSpec", "MLAAttentionSpec", "AttentionSpec"}
_PARALLELISM = ["pipeline_parallel_size", "decode_context_parallel_size", "prefill_context_parallel_size"]
# GPU copies move this many bytes at a time.
_WORD_BYTES = 8
# By the part of vLLM's configuration that has them. Some rotary embeddings are scaled by `max_model_len`.
_OF_THE_MODEL = """model_impl model_class_overrides quantization quantization_config dtype max_model_len
disable_sliding_window""".split()
_OF_MEDIA = ["mm_processor_kwargs", "media_io_kwargs", "video_pruning_rate"]
_PROCESSOR_FILES = ["preprocessor_config.json", "processor_config.json", "video_preprocessor_config.json"]
# Every other setting of these two parts is compared. These only size buffers, or choose and tune kernels that read the
# same pages. Each connector compares the backend in its own way.
_HARMLESS_OF_ADAPTERS = "max_* fully_sharded_loras default_mm_loras specialize_active_lora".split()
_HARMLESS_OF_ATTENTION = """backend *_backend flash_attn_* flex_attn_* *_split* *_workspace_* *_expansion_bytes
use_*_prefill use_trtllm_attention sparse_mla_* *_cp""".split()
_CPU_INFO = Path("/proc/cpuinfo")
# A longer fact is compared by its hash.
_MAX_FACT_CHARACTERS = 100


def unsupported(what: str) -> SetupError:
    return SetupError(f"LanebreakConnector does not support {what}")


def check_engine(config: Any, kv_cache_config: Any) -> None:
    for name in _PARALLELISM:
        if (degree := getattr(config.parallel_config, name)) != 1:
            raise unsupported(f"{name}={degree}")
    if has_draft_kv(config):
        raise unsupported(
            f"speculative decoding by {config.speculative_config.method}, which has KV of its own"
        )
    if config.kv_transfer_config.kv_connector_extra_config.get("bidirectional_kv_xfer"):
        raise unsupported("bidirectional_kv_xfer")
    if config.kv_transfer_config.kv_connector_extra_config.get("lanebreak", {}).get("without_keys"):
        raise unsupported("without_keys: any client could then have a decoder load and cache KV of its own")
    if not is_causal(config, kv_cache_config):
        raise unsupported("non-causal attention")
    groups = block_groups(kv_cache_config)
    for group in groups:
        if group.host_resident:
            raise unsupported("a host-resident KV cache group")
        if group.manager not in (None, "FullAttentionManager"):
            raise unsupported(f"layers with a {group.manager}")
        for spec in group.specs:
            if type(spec).__name__ not in _WHOLE_HISTORIES:
                raise unsupported(f"layers with a {type(spec).__name__}")
            if spec.tokens_per_state != 1:
                raise unsupported(f"a compressed KV cache (tokens_per_state={spec.tokens_per_state})")
    if len(groups) != 1:
        raise unsupported(f"a model with {len(groups)} KV cache groups")


def is_causal(config: Any, kv_cache_config: Any) -> bool:
    """If not, a token's KV depends on the tokens after it, so that of a prefix is of no use."""
    layers = config.compilation_config.static_forward_context.values()
    specs = (spec for group in block_groups(kv_cache_config) for spec in group.specs)
    return not (
        config.attention_config.use_non_causal
        or any("PrefixLM" in type(each).__name__ for each in layers)
        or any(getattr(spec, "non_causal", False) for spec in specs)
    )


def model_facts(config: Any) -> Layout:
    """The settings that decide which KV a prompt has."""
    model = config.model_config
    facts = {name: getattr(model, name) for name in _OF_THE_MODEL}
    # As the model was built from it, so with any `hf_overrides`.
    facts |= {f"the model's {name}": value for name, value in plain(model.hf_config.to_dict()).items()}
    # An engine that takes no media or adapters agrees with one that has their defaults.
    if media := model.multimodal_config:
        facts |= {name: value for name in _OF_MEDIA if (value := getattr(media, name))}
        facts |= _of_the_processor(model)
    if config.lora_config:
        facts |= _unusual(config.lora_config, _HARMLESS_OF_ADAPTERS, lora_dtype=model.dtype)
    facts |= _unusual(config.attention_config, _HARMLESS_OF_ATTENTION)
    if config.device_config.device_type == "cpu":
        facts["the kind of CPU"] = _kind_of_cpu()
    if "video_pruning_rate" in facts:
        facts["video_pruning_method"] = model.multimodal_config.video_pruning_method
    return {name: _in_words(fact) for name, fact in facts.items()}


def _unusual(part: object, harmless: Sequence[str], **usual: object) -> dict[str, object]:
    """Those of its settings that may matter, and do not have their defaults."""
    settings = all_but(part, harmless).items()
    return {name: it for name, it in settings if it != usual.get(name, getattr(type(part), name, None))}


def _kind_of_cpu() -> str:
    """vLLM chooses a CPU's attention kernel by these, and has that kernel pack the pages."""
    flags = {flag for flag in _CPU_INFO.read_text().split() if flag.startswith("amx_") or flag == "bf16"}
    return " ".join([platform.machine(), *sorted(flags)])


def _of_the_processor(model: Any) -> dict[str, object]:
    """vLLM knows media by their bytes as they came, and these files say how they are resized and normalized."""
    from vllm.transformers_utils.repo_utils import get_hf_file_to_dict

    found = {name: get_hf_file_to_dict(name, model.model, model.revision) for name in _PROCESSOR_FILES}
    # vLLM read this before the weights, so it shows a file that has been replaced since.
    found["the image processor"] = model.hf_image_processor_config
    return {name: settings for name, settings in found.items() if settings}


def weights_tag(config: Any) -> str | None:
    tag: str | None = config.kv_transfer_config.kv_connector_extra_config.get("weights_tag")
    return tag


def weights_of(config: Any) -> str:
    """The identity of this worker's share of the weights, with its draft model's if that has KV."""
    if config.speculative_config and not has_draft_kv(config):
        # Such a draft changes no KV, and often only the decoder has one. With n-grams, vLLM names the target here.
        draft = config.speculative_config.draft_model_config
        if draft is not config.model_config:
            LOADED.models = [model for model in LOADED.models if model.config is not draft]
    doubts = []
    if not LOADED.is_followed:
        doubts.append("the plugin 'lanebreak' did not see them loaded (check VLLM_PLUGINS)")
    if not any(model.config is config.model_config for model in LOADED.models):
        doubts.append(f"the load_format {config.load_config.load_format} does not show their tensors")
    if has_draft_kv(config) and len(LOADED.models) < 2:
        doubts.append("the draft model's loader does not show its tensors")
    if config.load_config.load_format == "dummy" or os.getenv("VLLM_ELASTIC_EP_SCALE_UP_LAUNCH") == "1":
        doubts.append("they are placeholders for weights that come later")
    experts = None
    if shares_experts(config) and config.parallel_config.enable_elastic_ep:
        doubts.append("some of the experts are in data-parallel engines that come and go")
    elif shares_experts(config):
        experts, doubts = _experts_of_all_ranks(doubts)
    own = LOADED.identity(source_of(config), weights_tag(config), doubts)
    return f"{own}+{experts}" if experts else own


def _experts_of_all_ranks(doubts: list[str]) -> tuple[str, list[str]]:
    """Their digest, and every rank's doubts. All ranks call this together, as vLLM makes their connectors."""
    import torch
    from vllm.distributed import get_ep_group

    whole = {f"{index} {each}" for index, model in enumerate(LOADED.models) for each in model.experts}
    # The rest is usually alike in every engine, but some models spread an embedding table too.
    whole |= {model.digest for model in LOADED.models}
    # A model whose experts were not told from its other tensors counts whole, as this rank's slice.
    slices = [each for model in LOADED.models if not model.experts for each in model.slices or [model.digest]]
    doubts = doubts + [model.doubt for model in LOADED.models if model.doubt]
    ranks: list[Any] = [None] * get_ep_group().world_size
    torch.distributed.all_gather_object(ranks, (whole, slices, doubts), get_ep_group().cpu_group)
    wholes, all_slices, all_doubts = zip(*ranks, strict=True)
    found = digest_of([sorted(set().union(*wholes)), all_slices if any(all_slices) else None])
    return found, [doubt for each in all_doubts for doubt in each]


def source_of(config: Any) -> str:
    model = config.model_config
    # For an object store, `model` is a copy of the configuration alone.
    name, revision = model.model_weights or model.model, getattr(model.revision, "resolved", model.revision)
    return f"{name} at {revision}" if revision else str(name)


def _in_words(fact: object) -> str:
    words = str(plain(fact))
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
