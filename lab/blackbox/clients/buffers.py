"""Makes, wipes and inspects bytearrays of many megabytes without holding the GIL.

Python's own ways hold it throughout, for tens of milliseconds, while other threads' calls are being timed.
"""

import ctypes
from ctypes import c_size_t, c_ssize_t, c_void_p, py_object

_python, _libc = ctypes.pythonapi, ctypes.CDLL(None)  # Only calls through the first keep the GIL.
_python.PyByteArray_FromStringAndSize.restype = py_object


def _start(buffer):
    view = (c_void_p * 10)()  # A Py_buffer, whose first field is the address.
    _python.PyObject_GetBuffer(py_object(buffer), view, 0)
    _python.PyBuffer_Release(view)
    return c_void_p(view[0])


def _uninitialized(length):
    return _python.PyByteArray_FromStringAndSize(None, c_ssize_t(length))


def zeros(length):
    """`bytearray(length)`."""
    buffer = _uninitialized(length)
    wipe(buffer)
    return buffer


def joined(*parts):
    """`bytearray().join(parts)`."""
    buffer, at = _uninitialized(sum(map(len, parts))), 0
    for part in parts:
        ctypes.memmove(_start(memoryview(buffer)[at:]), _start(part), len(part))
        at += len(part)
    return buffer


def wipe(buffer):
    """`buffer[:] = bytes(len(buffer))`."""
    ctypes.memset(_start(buffer), 0, len(buffer))


def is_wiped(buffer):
    """`buffer.count(0) == len(buffer)`: the first byte is zero, and each is the same as the next."""
    view = memoryview(buffer)
    return (
        not view
        or view[0] == 0
        and _libc.memcmp(_start(view), _start(view[1:]), c_size_t(len(view) - 1)) == 0
    )
