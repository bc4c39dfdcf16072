"""An exporter of buffers that describes its memory truly, but ignores what it is asked for."""

import ctypes

_EVERYTHING_READ_ONLY, _GET_BUFFER, _MAY_BE_A_BASE = 0x11C, 1, 1 << 10
_GetBuffer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.c_void_p, ctypes.c_int)
_ask = _GetBuffer(("PyObject_GetBuffer", ctypes.pythonapi))


class _Slot(ctypes.Structure):
    _fields_ = [("number", ctypes.c_int), ("function", _GetBuffer)]


class _Spec(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char_p),
        ("size", ctypes.c_int),
        ("item_size", ctypes.c_int),
        ("flags", ctypes.c_uint),
        ("slots", ctypes.POINTER(_Slot)),
    ]


@_GetBuffer
def _export(self, view, _flags):
    return _ask(self.inner, view, _EVERYTHING_READ_ONLY)


_SPEC = _Spec(b"careless.Base", 0, 0, _MAY_BE_A_BASE, (_Slot * 2)(_Slot(_GET_BUFFER, _export)))
_make_type = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.POINTER(_Spec))(("PyType_FromSpec", ctypes.pythonapi))


class Careless(_make_type(_SPEC)):
    def __init__(self, inner):
        self.inner = inner
