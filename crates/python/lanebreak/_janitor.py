"""The threads that do what the native ones cannot, since it needs the GIL.

One lets go of buffers which nobody waits for, such as responses. The other passes the library's log to `logging`.
"""

import functools
import logging
import os

from . import _native, _threads
from ._log import contained, log


def ensure_running() -> None:
    # A greenlet runs only while its real thread is in its hub, so each hub has its own two.
    _start_once_in(_native.this_process(), _threads.this_hub())


@functools.cache
def _start_once_in(_process: tuple[int, int], _hub: _threads.Hub | None) -> None:
    if (wanted := os.environ.get("LANEBREAK_LOG") or None) != "off":
        _native.collect_log(wanted)
        if wanted:
            log.setLevel(logging.DEBUG)
            if not log.hasHandlers():
                log.addHandler(logging.StreamHandler())
        _threads.start("lanebreak-log", _pass_on_log)
    _threads.start("lanebreak-janitor", _work)


def _work() -> None:
    while True:
        _native.release_returned_buffer()


def _pass_on_log() -> None:
    while True:
        level, line = _native.next_log_line()
        with contained():
            log.log(level, "%s", line)
