"""What counts as a buffer: anything contiguous that has the buffer protocol, and PyTorch's CPU tensors."""

import sys
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias

if TYPE_CHECKING:
    from typing_extensions import Buffer as Exporter

    from ._native import Lent, Pages


class Array(Protocol):
    """A NumPy array or a tensor, which do not declare themselves as buffers to type checkers."""

    def __array__(self) -> Any: ...


Buffer: TypeAlias = "Exporter | Array"
Buffers: TypeAlias = "Buffer | Pages | Sequence[Buffer | Pages]"
"""One message's memory, end to end. The sequence must be a list or a tuple."""
Message: TypeAlias = "Buffers | Lent"


def adapt(given: Any, writable: bool, refusal: Exception) -> Any:
    """The same memory in a form that can be exported, for an object that has refused to be. It never copies."""
    name = type(given).__name__
    torch, numpy = sys.modules.get("torch"), sys.modules.get("numpy")
    if torch and isinstance(given, torch.Tensor):
        if not given.is_cpu or not given.is_contiguous():
            raise ValueError("a tensor must be contiguous and on the CPU: use .cpu().contiguous()")
        # As bytes, since NumPy lacks bfloat16 and the 8-bit floats.
        return given.detach().as_strided([given.numel()], [1]).view(torch.uint8).numpy()
    if numpy and isinstance(given, numpy.ndarray) and given.flags.c_contiguous:
        if given.dtype.hasobject:
            raise TypeError(f"an array of {given.dtype} holds pointers, not data: serialize it")
        if given.flags.writeable or not writable:
            # The buffer protocol has no word for its type, such as a date.
            return given.reshape(-1).view(numpy.uint8)
    if isinstance(refusal, TypeError):
        advice = "encode() it" if isinstance(given, str) else "serialize it"
        raise TypeError(f"a message is bytes, an array, a CPU tensor or another buffer, not {name}: {advice}")
    needed = "writable and C-contiguous, like a bytearray" if writable else "C-contiguous: copy it first"
    raise ValueError(f"this {name} cannot be used ({refusal}); it must be {needed}")
