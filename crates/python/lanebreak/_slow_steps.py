"""What is told of a slow step, and the thread that tells it."""

import contextvars
from collections.abc import Callable
from typing import NamedTuple

from . import _native, _threads
from ._callables import check_has_run
from ._log import contained, log


class CallTimes(NamedTuple):
    """Where one call's time went, in seconds."""

    peer: str | None
    """Who answered, or was last asked."""
    method: str | int
    caller: float
    """Before its request left, and while its response lay unread."""
    network: float
    """On the way there and back, with any repairs. A peer's silence counts here too."""
    handler: float
    """At the server, from the whole request's arrival to the answer. That includes the wait for a handler."""
    waited_for: str | None
    """A peer that was asked first, and was draining, silent or slower than its backup."""
    lost_packets: bool

    @property
    def total(self) -> float:
        return self.caller + self.network + self.handler


class SlowStep(NamedTuple):
    """A step's seconds, and its calls in their order."""

    duration: float
    calls: list[CallTimes]


def start_reporting(steps: _native.SlowSteps, report: Callable[[SlowStep], object]) -> None:
    def work() -> None:
        for duration, calls in iter(steps.next, None):
            try:
                step = SlowStep(duration, [CallTimes(*call) for call in calls])
                check_has_run(report, contextvars.Context().run(report, step))
            except Exception:
                with contained():
                    log.exception("the report of a slow step failed")

    _threads.start("lanebreak-slow-steps", work)
