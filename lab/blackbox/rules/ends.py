"""Ends: every call, handler and transfer ends in time."""

from .common import CALLS, GONE, LIMIT, SLACK, end_time, overdue


def calls_end(record):
    for call in record.calls:
        if call.kind in (*CALLS, "store", "load"):
            # A caller that was stopped when its timer was due has the timer's usual slack once it runs again.
            due = call.t + LIMIT
            due = max(
                [due]
                + [pause.t + SLACK for pause in record.outages_of([call.host], due - SLACK, due, ["pause"])]
            )
            yield call, overdue(record, [call.host], due, end_time(record, call), "ended")


def timeouts_are_kept(record):
    for call in record.calls:
        if call.timeout:
            due = call.timeout.t + call.timeout.seconds + SLACK
            pauses = record.outages_of([call.host], call.t, due, ["pause"])
            due = max([due] + [pause.t + call.timeout.seconds + SLACK for pause in pauses])
            yield call, overdue(record, [call.host], due, end_time(record, call), "timed out")


def silence_is_noticed(record):
    """Transfers and gRPC calls have no deadline, but end within two seconds of a peer's silence."""
    for call in record.calls:
        if call.kind in ("push", "pull", "grpc"):
            ended = end_time(record, call)
            if not call.end and ended == record.finish.t:
                yield call, "it never ended"
            for fault in record.outages_of(
                [call.peer], call.t, ended, ["kill", "pause", "cut", "mute", "deafen"]
            ):
                due = max(call.t, fault.held) + LIMIT
                if fault.released > due and not record.outages_of([call.host], call.t, due, ["pause"]):
                    yield call, overdue(record, [call.host], due, ended, f"noticed the {fault.action}")


def handlers_are_stopped(record):
    for call in record.calls:
        if call.behaviour == "hang" and call.runs and call.kind != "one-way":
            began, hosts = call.runs[0].t, [call.host, call.peer]
            if not record.outages_of([call.peer], began, began + 3, ["kill", "pause", "drain"]):
                cancelled = call.cancel and not record.outages_of(hosts, call.t, began + LIMIT)
                due = max(began, call.cancel.t) + 0.5 if cancelled else began + LIMIT
                if call.timeout:
                    due = min(due, began + call.timeout.seconds + SLACK)
                yield call, overdue(record, hosts, due, (call.stopped or record.finish).t, "stopped")


def lent_buffers_are_dropped(record):
    """The documents give no time for it, so a failed call's buffer gets as long again as a call."""
    for call in record.calls:
        if call.lent and call.end and call.outcome != "ok":
            due = call.end.t + LIMIT
            if due < record.finish.t and not record.outages_of(
                [call.host], call.end.t, due, [*GONE, "pause"]
            ):
                yield call, overdue(record, [call.host], due, (call.dropped or record.finish).t, "dropped")
