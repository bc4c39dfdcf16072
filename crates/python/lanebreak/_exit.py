"""Tells the native half when the interpreter is about to kill its daemon threads. `src/exit.rs` says why."""

import atexit
import gc
import threading
import time

from . import _native

_WAIT_AT_MOST_SECONDS = 2


class _Notice:
    """`atexit` drops its handlers once all have run. Until then, any of them may still need a daemon thread."""

    _was_called = False  # `multiprocessing` drops a child's handlers without calling them.

    def __call__(self) -> None:
        self._was_called = True

    def __del__(self) -> None:
        if self._was_called:
            _outwait_the_collector()
            _native.prepare_for_exit()


def _outwait_the_collector() -> None:
    """Native code sets it off wherever it makes a tuple or an exception, and it runs anybody's `__del__`."""
    gc.set_threshold(0)  # Unlike `gc.disable`, this leaves the exit its own last collections.
    collecting_threads, until = set(), time.monotonic() + _WAIT_AT_MOST_SECONDS

    def note(*_: object) -> None:
        collecting_threads.add(threading.get_ident())

    gc.callbacks.append(note)
    while time.monotonic() < until:
        gc.collect(0)  # It does nothing while another thread collects.
        if threading.get_ident() in collecting_threads:
            break
        time.sleep(0.001)
    gc.callbacks.remove(note)


atexit.register(_Notice())
