"""The threads that do what the native ones cannot, since it needs the GIL.

One lets go of buffers which nobody waits for, such as responses. The other logs the library's warnings.
"""

import functools
import os
import threading

from . import _native
from ._log import contained, log


def ensure_running() -> None:
    _start_once_in(_native.this_process())


@functools.cache
def _start_once_in(_process: tuple[int, int]) -> None:
    threading.Thread(target=_work, name="lanebreak-janitor", daemon=True).start()
    if os.environ.get("LANEBREAK_LOG") != "off":
        _native.collect_warnings()
        threading.Thread(target=_log_warnings, name="lanebreak-warnings", daemon=True).start()


def _work() -> None:
    while True:
        _native.release_returned_buffer()


def _log_warnings() -> None:
    while True:
        warning = _native.next_warning()
        with contained():
            log.warning("%s", warning)
