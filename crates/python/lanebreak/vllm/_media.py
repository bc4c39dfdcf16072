"""Names for the images and other media in a prompt, which decide its KV as its tokens do."""

import hashlib
import secrets
from typing import Any


def are_media_hashed(config: Any) -> bool:
    """With both of its own caches off, vLLM only numbers media, and each of its processes counts from 1."""
    media = config.model_config.multimodal_config
    return not (media and media.mm_processor_cache_gb == 0 and not config.cache_config.enable_prefix_caching)


def describe(item: Any) -> str:
    """One of a prompt's `mm_features`, as the digests of its name and of each of its fields."""
    fields: list[object] = [(name, field.data) for name, field in sorted((item.data or {}).items())]
    parts = [item.identifier, *(fields or [secrets.token_hex(16)])]
    return "_".join(_digest([part])[:32] for part in parts)


def fits(description: str, item: Any, is_hashed: bool) -> bool:
    """Whether `item` is the one that another engine has described, although that engine may only number its media."""
    (name, *fields), (own_name, *own_fields) = description.split("_"), describe(item).split("_")
    # A proxy may send a decoder only an image's uuid and grid.
    is_left_out = set(own_fields) < set(fields)
    return fields == own_fields or (name == own_name and (is_hashed or is_left_out))


def _digest(value: Any) -> str:
    """Of a tensor or a plain value, or of nested lists of those."""
    if isinstance(value, list | tuple):
        return hashlib.sha256(repr([_digest(part) for part in value]).encode()).hexdigest()
    if not hasattr(value, "numpy"):
        return repr(value)
    # NumPy has no bfloat16.
    array = (value.float() if value.is_floating_point() else value).contiguous().numpy(force=True)
    return f"{value.dtype} {tuple(value.shape)} {hashlib.sha256(array).hexdigest()}"
