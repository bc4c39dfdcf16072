"""No needless errors: a call fails only if a fault or an overload excuses it."""

from collections import defaultdict

from .common import CALLS, GONE, LIMIT

QUICK_RESTART = 1.4  # "Within about 1.5 s".
SHORT = 8192


def is_excused(record, call):
    """Whether an outage could have kept the call from its response."""
    hosts, ended, is_short = [call.host, call.peer], call.end.t, call.bytes <= SHORT and call.kind in CALLS
    for fault in record.outages_of(hosts, call.t - 3, ended):
        if fault.action == "drain" and call.runs and call.runs[0].t < fault.began and fault.host != call.host:
            continue
        if fault.action == "pause" and call.kind == "grpc" and fault.t - fault.began < 0.9:
            continue
        if call.peer is None:  # A cache server that was taken for dead must first answer a probe.
            over = fault.t + LIMIT
        elif fault.action in GONE:  # A restart costs no call that begins a second later.
            over = max(fault.t, fault.held + 1)
        else:  # A short call that still has a second when the outage ends should succeed.
            over = fault.t - 1 if is_short else fault.t + 0.05
        if over >= call.t:
            return True
    return False


def is_long_on_a_bad_link(record, call):
    is_long = call.bytes > 1_000_000 and call.kind in CALLS
    return is_long and record.has_weather([call.host, call.peer], call.t, call.end.t)


def is_long_in_a_surge(record, call):
    """Such a call may be refused for load. A short one, or a transfer, may not."""
    if call.bytes <= SHORT or call.kind not in CALLS:
        return False
    return bool(record.events["surge"]) and record.has_shards(call.t, call.end.t)


def should_succeed(record):
    patient = (call for call in record.calls if call.end and not call.impatient and call.behaviour != "hang")
    return (call for call in patient if not is_excused(record, call) and not is_long_in_a_surge(record, call))


def unplanned_error(call):
    fails = call.behaviour in ("fail", "panic") and call.kind != "one-way"
    right = call.outcome in (["executed"] if fails else ["ok", "miss"])
    return None if right else f"{call.end.reason} after {call.end.t - call.t:.3f} s"


def no_needless_errors(record):
    for call in should_succeed(record):
        if not is_long_on_a_bad_link(record, call):
            yield call, unplanned_error(call)


def no_needless_misses(record):
    """The cache has room for every key, so only a server's end can lose a value."""
    stores = defaultdict(list)
    for call in record.calls:
        if call.kind == "store" and call.outcome == "ok":
            stores[call.name].append(call)
    for load in (call for call in should_succeed(record) if call.kind == "load"):
        stored = [store.t for store in stores[load.name] if store.end.t < load.t]
        if stored and not record.outages_of([None], stored[-1], load.end.t, GONE):
            yield load, None if load.outcome == "ok" else "a stored value was missed"


def restarts_are_ridden_out(record):
    for call in record.calls:
        if call.kind in ("push", "pull") and call.end and not call.impatient:
            match record.outages_of([call.host, call.peer], call.t, call.end.t):
                case [fault] if fault.action == "kill" and fault.host != call.host:
                    if fault.t - fault.began < QUICK_RESTART:
                        yield call, unplanned_error(call)
