"""Overload: most of what fits is finished, and the rest is refused early."""

from record import SHARD_BYTES

from .common import TIMER

EARLY = 1.0  # The documents give no figure. A later refusal has used up most of the call's time.
MOST = 0.5  # Of what fits. A steady link of no stated rate is promised about 70%, and the relay is not steady.


def share_finished(flood):
    """Of the calls that the relay could have carried in time, at its mean rate in this flood."""
    seconds = max(message.last for message in flood.messages) - flood.began
    fitting = sum(message.bytes for message in flood.messages) / seconds * TIMER // SHARD_BYTES
    return sum(call.outcome == "ok" for call in flood.calls) / max(1, min(fitting, len(flood.calls)))


def most_of_what_fits_finishes(record):
    for flood in record.floods:
        if flood.messages:
            yield flood, None if share_finished(flood) >= MOST else f"only {share_finished(flood):.0%} did"


def overload_is_refused(record):
    """Of each flood some calls finish, and the rest are told that they may be sent again."""
    for flood in (fault for fault in record.outages if fault.action == "flood"):
        calls = [call for call in record.calls if flood.began <= call.t < flood.t]
        yield flood, None if any(call.outcome == "ok" for call in calls) else "nothing finished"
        for call in calls:
            yield call, None if call.outcome in ("ok", "not_executed") else f"{call.end and call.end.reason}"


def refusals_come_early(record):
    for call in record.calls:
        if call.outcome == "not_executed" and record.outages_of([call.peer], call.t, call.t, ["flood"]):
            waited = call.end.t - call.t
            yield call, None if waited <= EARLY else f"{call.end.reason} after {waited:.3f} s"
