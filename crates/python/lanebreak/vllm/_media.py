"""Names for the images and other media in a prompt, which decide its KV as its tokens do."""

import hashlib
import secrets
from typing import Any


def are_media_hashed(config: Any) -> bool:
    """With both of its own caches off, vLLM only numbers media, and each of its processes counts from 1."""
    media = config.model_config.multimodal_config
    return not (media and media.mm_processor_cache_gb == 0 and not config.cache_config.enable_prefix_caching)


def name_of(item: Any, is_hashed: bool) -> str:
    """The same for two of a prompt's `mm_features` only if the model gets the same input from them."""
    if is_hashed:
        return str(item.identifier)
    if item.data is None:
        return secrets.token_hex(16)
    return _digest([part for name, field in sorted(item.data.items()) for part in (name, field.data)])


def _digest(value: Any) -> str:
    """Of a tensor or a plain value, or of nested lists of those."""
    if isinstance(value, list | tuple):
        return hashlib.sha256(repr([_digest(part) for part in value]).encode()).hexdigest()
    if not hasattr(value, "numpy"):
        return repr(value)
    # NumPy has no bfloat16.
    array = (value.float() if value.is_floating_point() else value).contiguous().numpy(force=True)
    return f"{value.dtype} {tuple(value.shape)} {hashlib.sha256(array).hexdigest()}"
