"""One function for each promise. It yields (subject, complaint) for all that it judges; None means kept.

A time limit is never widened. A miss that the kernel's count of waiting for a processor covers is a `Late`, which
is reported apart.
"""

import signal
from collections import defaultdict

from cluster import BYSTANDER
from record import SHARD_BYTES

LIMIT = 2.0
SLACK = 0.05  # How late a timer may be.
DRAIN = 2.2  # "About two seconds", to the exit of the process.
EARLY = 1.0  # The documents give no figure. A later refusal has used up most of the call's time.
STALL = 0.5
TIMER = 1.9  # When a call gives up.
MOST = 0.5  # Of what fits. A steady link of no stated rate is promised about 70%, and the relay is not steady.
QUICK_RESTART = 1.4  # "Within about 1.5 s".
GREETING = 0.05  # The longest wait between two HELLOs: 40 ms, and a quarter of jitter.
LONGEST_SERVICE = 0.2  # Of a handler that answers (src/plan.rs).
SHORT = 8192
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


def whole_requests(record):
    yield from ((run, "nobody sent it") for run in record.stray_runs)
    for call in record.calls:
        # A gRPC handler starts before it has read its stream.
        for got in [event for event in (*call.runs, call.read) if event and event.digest is not None]:
            yield call, "the handler got other bytes" if got.digest != call.digest else None
        if call.cut_short:
            yield call, None if call.cut_short.is_prefix else "the handler got other messages before the reset"


def whole_responses(record):
    for call in record.calls:
        if call.outcome == "ok" and call.kind in HANDLED and call.kind != "one-way":
            yield call, None if call.reply and call.reply.digest == call.end.digest else "not what the handler gave"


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


def calls_end(record):
    for call in record.calls:
        if call.kind in (*CALLS, "store", "load"):
            # A caller that was stopped when its timer was due has the timer's usual slack once it runs again.
            due = call.t + LIMIT
            due = max(
                [due] + [pause.t + SLACK for pause in record.outages_of([call.host], due - SLACK, due, ["pause"])]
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
            for fault in record.outages_of([call.peer], call.t, ended, ["kill", "pause", "cut", "mute", "deafen"]):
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
            calls = sorted((call for call in flood.calls if call.host == host), key=lambda call: end_time(record, call))
            lasts = sorted(message.last for message in flood.messages if message.host == host)
            for call in reversed(calls):
                due = max(call.t, lasts.pop() if lasts else 0) + STALL
                yield call, overdue(record, [host, 0, BYSTANDER], due, end_time(record, call), "stood still and ended")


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


def objects_are_whole(record):
    """A read gives a value written under that name. With one writer, that is the last success or a later attempt."""
    possible = defaultdict(set)
    # The cache has several writers, so a load may return what was stored at any time up to its own end.
    for call in sorted(record.calls, key=lambda call: call.end.t if call.kind == "load" and call.end else call.t):
        if call.kind == "push" and call.outcome == "ok":
            possible[call.name] = {call.digest}
        elif call.kind in ("push", "store"):
            possible[call.name] = (possible[call.name] or {None}) | {call.digest}
        elif call.kind in ("pull", "load") and call.outcome in ("ok", "miss"):
            yield call, None if call.end.digest in (possible[call.name] or {None}) else "stale, lost or never written"


def buffers_are_let_go(record):
    for call in record.calls:
        if call.touched:
            yield call, "its buffer changed after it ended" if call.touched.changed else None


def memory_stays_put(record):
    """A message that was delivered, or a lent buffer that was dropped."""
    for look in record.events["watched"]:
        yield look, "it changed" if look.changed else None


def payloads_are_sealed(record):
    for relayed in record.events["relayed"]:
        if {"plain", "sealed"} & set(relayed.counts):
            yield relayed, "payload was seen on the wire" if "plain" in relayed.counts else None


def drains_take_nothing_new(record):
    for draining in record.events["draining"]:
        for drain in record.outages_of([draining.host], draining.t, draining.t, ["drain"]):
            for call in record.calls:
                if call.peer == drain.host and draining.t + SLACK < call.t < drain.held and call.kind in CALLS:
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


RULES = [
    whole_requests,
    whole_responses,
    at_most_once,
    runs_where_sent,
    not_executed_is_true,
    executed_is_true,
    calls_end,
    timeouts_are_kept,
    silence_is_noticed,
    handlers_are_stopped,
    no_needless_errors,
    no_needless_misses,
    restarts_are_ridden_out,
    messages_move,
    messages_start,
    messages_move_to_the_end,
    most_of_what_fits_finishes,
    overload_is_refused,
    refusals_come_early,
    objects_are_whole,
    buffers_are_let_go,
    memory_stays_put,
    payloads_are_sealed,
    drains_take_nothing_new,
    closes_are_announced,
    successors_take_over,
    processes_survive_and_drain,
    drains_end,
]
