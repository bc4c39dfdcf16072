"""The package's logger, and a guard for code of the application's that a loop which serves others has to run.

An exception's `__str__`, a filter of the log and a handler of the log are all such code.
"""

import contextlib
import logging
import threading
from collections.abc import Iterator

from ._native import Operation

log = logging.getLogger("lanebreak")

INTERRUPTS = KeyboardInterrupt, SystemExit


@contextlib.contextmanager
def contained() -> Iterator[None]:
    """Drops any exception, unless it may be a signal's, which asks the program to stop."""
    try:
        yield
    except BaseException as error:
        if may_be_a_signals(error):
            raise


def may_be_a_signals(error: BaseException) -> bool:
    """Signals' handlers run on the main thread, and under gevent or eventlet in whichever greenlet is running."""
    return isinstance(error, INTERRUPTS) and (
        threading.current_thread() is threading.main_thread() or Operation.hub() is not None
    )
