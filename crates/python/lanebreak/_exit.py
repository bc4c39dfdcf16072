"""Tells the native half when the interpreter is about to kill its daemon threads. `src/exit.rs` says why."""

import atexit

from . import _native


class _Notice:
    """`atexit` drops its handlers once all have run. Until then, any of them may still need a daemon thread."""

    _was_called = False  # `multiprocessing` drops a child's handlers without calling them.

    def __call__(self) -> None:
        self._was_called = True

    def __del__(self) -> None:
        if self._was_called:
            _native.prepare_for_exit()


atexit.register(_Notice())
