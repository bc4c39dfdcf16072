"""Overload: most of what fits is finished. The rest is refused, at once if a stated rate proves that it cannot fit."""

from cluster import STATED_LAYER
from record import SHARD_BYTES

from .common import TIMER

AT_ONCE = 0.25
MOST = 0.85  # Of what fits.
SHARD_PACKETS = SHARD_BYTES / 1432  # With an MTU of 1,500.
FRAME_BITS = 1538 * 8  # What such a packet takes of an Ethernet link.


def fit_at_stated_rate(flood, seconds):
    return int(flood.receiver.link_gbps * 1e9 / FRAME_BITS * seconds // SHARD_PACKETS)


def fitting(flood):
    """The calls that can be carried in time: by the relay, as gauged just before and after, and at any stated rate."""
    by_relay = int(flood.relay_packets_per_s * TIMER // SHARD_PACKETS)
    by_rate = fit_at_stated_rate(flood, TIMER) if flood.receiver.link_gbps else by_relay
    return max(1, min(by_relay, by_rate, len(flood.calls)))


def excess(flood):
    """The calls that a stated rate proves cannot fit between the first one's start and the last one's timer."""
    if not flood.receiver.link_gbps or not flood.calls:
        return 0
    return max(0, len(flood.calls) - fit_at_stated_rate(flood, flood.calls[-1].t + TIMER - flood.calls[0].t))


def finished(flood):
    return [call for call in flood.calls if call.outcome == "ok"]


def refused_at_once(flood):
    return [call for call in flood.calls if call.outcome == "not_executed" and call.end.t - call.t <= AT_ONCE]


def most_of_what_fits_finishes(record):
    for flood in record.floods:
        done, fit = len(finished(flood)), fitting(flood)
        yield flood, None if done >= MOST * fit else f"only {done} of {fit} did"


def overload_is_refused(record):
    """Of each flood some calls finish, and the rest are told that they may be sent again."""
    for flood in (fault for fault in record.outages if fault.action == "flood"):
        calls = [call for call in record.calls if flood.began <= call.t < flood.t]
        yield flood, None if any(call.outcome == "ok" for call in calls) else "nothing finished"
        for call in calls:
            yield call, None if call.outcome in ("ok", "not_executed") else f"{call.end and call.end.reason}"


def some_rates_are_stated(record):
    """Or else the next rule would have nothing to judge."""
    if record.finish.layer == STATED_LAYER:
        yield record.receiver, None if any(map(excess, record.floods)) else "no flood exceeded a stated rate"


def excess_is_refused_at_once(record):
    for flood in record.floods:
        if flood.receiver.link_gbps:
            refused, due = len(refused_at_once(flood)), excess(flood)
            yield flood, None if refused >= due else f"only {refused} of {due} were"


def refusals_beat_the_timer(record):
    """In every flood. A refusal that comes too late is never seen, so this times every call that failed."""
    for call in record.calls:
        if call.outcome not in ("ok", None) and record.outages_of([call.peer], call.t, call.t, ["flood"]):
            waited = call.end.t - call.t
            yield call, None if waited < TIMER else f"{call.end.reason} after {waited:.3f} s"
