"""`LanebreakConnector` moves the KV cache from vLLM's prefill engines to its decode engines. See docs/vllm.md.

_connector   vLLM's interface, and the only module that imports vLLM
_layout      which engines are supported, and what two of them must agree on
_offer       what a prefill engine gives out, as `kv_transfer_params`
_scheduler   turns the scheduler's events into orders for the workers
_worker      carries the orders out, on a thread of its own
_prefill     serves reads, for as long as `_leases` holds the blocks
_decode      reads
_pools       a worker's blocks as buffers to send or fill: in place, or staged
_tensors     PyTorch's part: tensors as pages, and copies to and from a GPU
"""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._connector import LanebreakConnector

__all__ = ["LanebreakConnector"]


def __getattr__(name: str) -> object:
    # Late, so that the other modules can be tested without vLLM.
    if name != "LanebreakConnector":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from ._connector import LanebreakConnector

    return LanebreakConnector
