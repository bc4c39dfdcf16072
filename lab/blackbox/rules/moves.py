"""Moves: a long message never stands still while both of its ends are up."""

from cluster import BYSTANDER

from .common import end_time, overdue

STALL = 0.5


def messages_move(record):
    for gap in record.events["gap"]:
        hosts = gap.hosts = [getattr(gap, "from"), gap.to]
        outages = [fault for fault in record.outages_of(hosts, gap.began, gap.t) if fault.action != "flood"]
        for since, until in stretches_between(outages, gap.began, gap.t):
            yield gap, overdue(record, [*hosts, BYSTANDER], since + STALL, until, "its next byte was")


def stretches_between(outages, since, until):
    for fault in sorted(outages, key=lambda fault: fault.began):
        if since < fault.began:
            yield since, fault.began
        since = max(since, fault.t)
    if since < until:
        yield since, until


def messages_start(record):
    for flood in record.floods:
        for message in flood.messages:
            sent = max(call.t for call in flood.calls if call.host == message.host)
            hosts = [message.host, 0, BYSTANDER]
            yield message, overdue(record, hosts, sent + STALL, message.first, "its first byte was")


def messages_move_to_the_end(record):
    """The relay cannot tell whose message is whose, so a host's calls are paired with them in order of ending."""
    for flood in record.floods:
        for host in {call.host for call in flood.calls}:
            calls = sorted(
                (call for call in flood.calls if call.host == host), key=lambda call: end_time(record, call)
            )
            lasts = sorted(message.last for message in flood.messages if message.host == host)
            for call in reversed(calls):
                due = max(call.t, lasts.pop() if lasts else 0) + STALL
                yield (
                    call,
                    overdue(
                        record, [host, 0, BYSTANDER], due, end_time(record, call), "stood still and ended"
                    ),
                )
