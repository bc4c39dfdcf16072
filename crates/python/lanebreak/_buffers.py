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
        check_records(given, writable)
        if given.flags.writeable or not writable:
            # The buffer protocol has no word for its type, such as a date.
            return given.reshape(-1).view(numpy.uint8)
    if isinstance(refusal, TypeError):
        advice = "encode() it" if isinstance(given, str) else "serialize it"
        raise TypeError(f"a message is bytes, an array, a CPU tensor or another buffer, not {name}: {advice}")
    needed = "writable and C-contiguous, like a bytearray" if writable else "C-contiguous: copy it first"
    raise ValueError(f"this {name} cannot be used ({refusal}); it must be {needed}")


def behind_read_only_views(given: Any) -> Any:
    """The object whose memory a read-only view shows, or the first writable view on the way to that object."""
    numpy = sys.modules.get("numpy")
    while True:
        if isinstance(given, memoryview) and given.readonly:
            given = given.obj
        elif numpy and isinstance(given, numpy.ndarray) and not given.flags.writeable:
            given = given.base
        else:
            return given


def check_records(given: Any, writable: bool) -> None:
    """Refuses records whose memory holds pointers, or more than their fields. Their format tells of neither."""
    numpy, ctypes = sys.modules.get("numpy"), sys.modules.get("ctypes")
    arrays = (numpy.ndarray, numpy.void) if numpy else ()
    if not isinstance(given, arrays):
        given = memoryview(given)
    while isinstance(given, memoryview):
        given = given.obj
    if ctypes and _has_objects(type(given), ctypes):
        raise TypeError(f"a {type(given).__name__} holds pointers, not data: serialize it")
    if isinstance(given, arrays):
        if given.dtype.hasobject:
            raise TypeError(
                f"an array of {given.dtype} holds pointers, not data: serialize it, or copy its other columns "
                "with numpy.lib.recfunctions.repack_fields"
            )
        _check_gaps(given, writable, numpy)


def _has_objects(kind: Any, ctypes: Any) -> bool:
    if issubclass(kind, ctypes.Array):
        return _has_objects(kind._type_, ctypes)
    if issubclass(kind, ctypes.Structure | ctypes.Union):
        fields = (field for base in kind.__mro__ for field in vars(base).get("_fields_", ()))
        return any(_has_objects(field[1], ctypes) for field in fields)
    return issubclass(kind, ctypes.py_object)


def _check_gaps(array: Any, writable: bool, numpy: Any) -> None:
    """The gaps between its fields may be padding, or hold the other columns of a wider array."""
    kind, whole = array.dtype, array
    if not kind.names or sum(kind[name].itemsize for name in kind.names) >= kind.itemsize:
        return
    # A choice of columns loses the alignment, so this type was declared with its gaps.
    if kind.alignment > 1:
        return
    while isinstance(whole.base, numpy.ndarray):
        whole = whole.base
    if whole.dtype.names and not _has_part(whole.dtype, kind):
        raise ValueError(
            "some columns of an array are not C-contiguous: copy them with numpy.lib.recfunctions.repack_fields"
        )
    # Plain bytes do not say what they were first viewed as.
    if writable and not whole.dtype.names:
        raise ValueError(
            "these records may not be C-contiguous, since other columns could lie in their gaps: "
            "fill their .view('u1') instead, or declare their type as aligned"
        )


def _has_part(whole: Any, part: Any) -> bool:
    return bool(whole == part) or any(_has_part(whole[name].base, part) for name in whole.names or ())
