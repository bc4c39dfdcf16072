"""`LanebreakConnector` moves the KV cache from vLLM's prefill engines to its decode engines. See docs/vllm.md.

_connector   vLLM's interface. Only this and the next import vLLM
_lmcache     `LanebreakLMCacheConnector`, which is apart from the rest: see docs/cache.md
_layout      which engines are supported, and what two of them must agree on
_versions    which releases of vLLM are supported, and where they differ
_changes     which weights a request gets, as the engine's own and its adapters' are replaced
_adapters    an adapter's files
_offer       what a prefill engine gives out, as `kv_transfer_params`
_scheduler   turns the scheduler's events into orders for the workers
_worker      carries the orders out, on a thread of its own
_prefill     serves reads, for as long as `_leases` holds the blocks
_decode      reads
_pools       a worker's blocks as buffers to send or fill: in place, or staged
_tensors     PyTorch's part: tensors as pages, and copies to and from a GPU
"""

from typing import TYPE_CHECKING

from ._versions import import_connector

if TYPE_CHECKING:
    from ._connector import LanebreakConnector
    from ._lmcache import LanebreakLMCacheConnector as LanebreakLMCacheConnector

__all__ = ["LanebreakConnector"]

_MODULES = {"LanebreakConnector": "._connector", "LanebreakLMCacheConnector": "._lmcache"}


def __getattr__(name: str) -> object:
    # Late, so that the other modules can be tested without vLLM.
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_connector(name, _MODULES[name]), name)
