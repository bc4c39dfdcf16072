"""What several rules need: the limits, the kinds of call, and how a missed time limit is told."""

LIMIT = 2.0
SLACK = 0.05  # How late a timer may be.
TIMER = 1.9  # When a call gives up.
CALLS = ("call", "step", "one-way")
HANDLED = (*CALLS, "grpc")
GONE = ("kill", "drain")


class Late(str):
    """A complaint that the scheduler accounts for."""


def overdue(record, hosts, due, ended, what):
    if ended <= due:
        return None
    waited = record.lateness(hosts, due - SLACK, ended)
    return (Late if waited >= ended - due else str)(
        f"{what} {ended - due:.3f} s late; waited for a core {waited:.3f} s"
    )


def end_time(record, call):
    """When it ended, or else when its caller did."""
    deaths = record.outages_of([call.host], call.t, record.finish.t, GONE)
    times = [fault.began if fault.action == "kill" else fault.held for fault in deaths if fault.held > call.t]
    times += [exit.t for exit in record.events["exit"] if exit.host == call.host and exit.t > call.t]
    return call.end.t if call.end else min([*times, record.finish.t])
