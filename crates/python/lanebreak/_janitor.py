"""The thread that lets go of buffers which nobody waits for, such as responses. That needs the GIL."""

import functools
import os
import threading

from . import _native


def ensure_running() -> None:
    _start_once_in(os.getpid())


@functools.cache
def _start_once_in(_process: int) -> None:
    threading.Thread(target=_work, name="lanebreak-janitor", daemon=True).start()


def _work() -> None:
    while True:
        _native.release_returned_buffer()
