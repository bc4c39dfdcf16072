"""Drains: a host that is leaving takes nothing new, says so, hands over to its successor, and exits."""

import signal

from .common import CALLS, GONE, HANDLED, SLACK, TIMER, end_time, overdue
from .errors import unplanned_error

DRAIN = 2.2  # "About two seconds", to the exit of the process.
GREETING = 0.05  # The longest wait between two HELLOs: 40 ms, and a quarter of jitter.
LONGEST_SERVICE = 0.2  # Of a handler that answers (src/plan.rs).


def drains_take_nothing_new(record):
    for draining in record.events["draining"]:
        for drain in record.outages_of([draining.host], draining.t, draining.t, ["drain"]):
            for call in record.calls:
                if (
                    call.peer == drain.host
                    and draining.t + SLACK < call.t < drain.held
                    and call.kind in CALLS
                ):
                    yield call, "it ran" if any(run.t < drain.held for run in call.runs) else None


def calls_after_a_close(record):
    """Those of its first second, with the drain before it, unless something else went wrong at either end."""
    for drain in (fault for fault in record.outages if fault.action == "drain"):
        closes = [event.t for event in record.events["closed"] if event.host == drain.host]
        closed = next((t for t in closes if drain.began < t < drain.held), None)
        for call in record.calls:
            since = drain.held if call.kind == "grpc" else closed  # A proxy closes as it exits.
            if since and call.peer == drain.host and SLACK < call.t - since < 1 and call.kind in HANDLED:
                span = [call.host, call.peer], since - SLACK, end_time(record, call)
                is_alone = record.outages_of(*span) == [drain] and not record.has_weather(*span)
                if is_alone and call.end and not call.impatient and call.behaviour != "hang":
                    yield call, drain


def timed_out_at_the_successor(call, drain):
    """It reached the successor promptly, but too late for its handler to answer."""
    if call.kind not in ("call", "step") or call.behaviour != "answer" or len(call.runs) != 1:
        return False
    began, timer = call.runs[0].t, call.t + TIMER
    was_prompt = drain.released < began <= drain.t + GREETING + SLACK
    was_working = 0 < timer - began < LONGEST_SERVICE and (not call.reply or call.reply.t > timer)
    return was_prompt and was_working and call.end.reason == "Unknown(TimedOut)" and call.end.t >= timer


def closes_are_announced(record):
    for call, drain in calls_after_a_close(record):
        is_right = call.outcome == "not_executed" or timed_out_at_the_successor(call, drain)
        yield call, None if is_right else unplanned_error(call)


def successors_take_over(record):
    for call, drain in calls_after_a_close(record):
        if drain.t < call.t + 1 and call.kind in CALLS:
            yield call, unplanned_error(call)


def processes_survive_and_drain(record):
    yield record.finish, "a process died by itself" if record.finish.died else None
    for fault in record.outages:
        if fault.action in GONE:
            expected = 0 if fault.action == "drain" else -signal.SIGKILL
            yield fault, None if fault.status == expected else f"exit status {fault.status}"


def drains_end(record):
    """But for a proxy's, which lasts as long as its gRPC calls do."""
    if not any(call.kind == "grpc" for call in record.calls):
        for fault in record.outages:
            if fault.action == "drain":
                yield fault, overdue(record, [fault.host], fault.began + DRAIN, fault.held, "exited")
