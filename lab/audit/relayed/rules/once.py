"""Once: no call runs twice, and its outcome tells truly whether it ran."""

from .common import CALLS, HANDLED


def at_most_once(record):
    for call in record.calls:
        if call.kind in HANDLED:
            yield call, f"ran {len(call.runs)} times" if len(call.runs) > 1 else None


def runs_where_sent(record):
    for call in record.calls:
        if call.kind in CALLS and call.runs:
            yield call, None if all(run.host == call.peer for run in call.runs) else "it ran on another host"


def not_executed_is_true(record):
    for call in record.calls:
        if call.outcome == "not_executed":
            yield call, "it ran" if call.runs else None


def executed_is_true(record):
    for call in record.calls:
        if call.outcome in ("ok", "executed") and call.kind in HANDLED:
            # A handler can have started, and be killed before its first write.
            killed = not call.runs and record.outages_of([call.peer], call.t, call.end.t + 0.1, ["kill"])
            yield call, None if call.runs or killed else "it never ran"
