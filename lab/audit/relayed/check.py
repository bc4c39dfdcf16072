"""Judges a layer's record. Then it doctors it, to show that each rule can fail."""

import copy
import math
import re
from collections import Counter

from record import Event, Record
from rules import RULES, drains, ends, errors, moves, once, overload, whole
from rules.common import Late


def with_end(call, **fields):
    call.end = Event(**vars(call.end) | fields) if call.end else Event(t=call.t, **fields)
    call.outcome = call.end.outcome


def refuse_after(flood, calls, seconds):
    """Puts calls that were refused after so long in the place of these."""
    spoiled = set(map(id, calls))
    flood.calls = [
        Event(t=call.t, outcome="not_executed", end=Event(t=call.t + seconds))
        if id(call) in spoiled
        else call
        for call in flood.calls
    ]


def finish_one_too_few(flood):
    refuse_after(flood, overload.finished(flood)[math.ceil(0.85 * overload.fitting(flood)) - 1 :], 1)


def refuse_one_too_late(flood):
    refuse_after(flood, overload.refused_at_once(flood)[overload.excess(flood) - 1 :], 0.251)


# How to spoil a subject that a rule found in order.
DOCTORINGS = {
    whole.whole_requests: lambda call: setattr(call, "digest", "other"),
    whole.whole_responses: lambda call: with_end(call, digest="other"),
    once.at_most_once: lambda call: setattr(call, "runs", [call, call]),
    once.runs_where_sent: lambda call: setattr(call, "runs", [Event(host=call.peer + 1)]),
    once.not_executed_is_true: lambda call: setattr(call, "runs", [call]),
    once.executed_is_true: lambda call: setattr(call, "runs", []),
    ends.calls_end: lambda call: with_end(call, t=call.t + 2.001),
    ends.timeouts_are_kept: lambda call: with_end(call, t=call.timeout.t + call.timeout.seconds + 0.5),
    ends.silence_is_noticed: lambda call: with_end(call, t=call.end.t + 2.5),
    ends.handlers_are_stopped: lambda call: setattr(call, "stopped", None),
    ends.lent_buffers_are_dropped: lambda call: setattr(call, "dropped", None),
    errors.no_needless_errors: lambda call: with_end(call, outcome="unknown"),
    errors.no_needless_misses: lambda call: with_end(call, outcome="miss"),
    errors.restarts_are_ridden_out: lambda call: with_end(call, outcome="failed"),
    moves.messages_move: lambda gap: vars(gap).update(began=0, t=0.501),
    moves.messages_start: lambda message: setattr(message, "first", message.first + 0.7),
    moves.messages_move_to_the_end: lambda call: with_end(call, t=call.t + 2.7),
    overload.most_of_what_fits_finishes: finish_one_too_few,
    overload.overload_is_refused: lambda call: with_end(call, outcome="unknown"),
    overload.some_rates_are_stated: lambda receiver: setattr(receiver, "link_gbps", None),
    overload.excess_is_refused_at_once: refuse_one_too_late,
    overload.refusals_beat_the_timer: lambda call: with_end(call, t=call.t + 1.901),
    whole.objects_are_whole: lambda call: with_end(call, digest="other"),
    whole.buffers_are_let_go: lambda call: setattr(call, "touched", Event(changed=True)),
    whole.memory_stays_put: lambda look: setattr(look, "changed", True),
    whole.payloads_are_sealed: lambda relayed: setattr(relayed, "counts", {"plain": 1}),
    drains.drains_take_nothing_new: lambda call: setattr(call, "runs", [call]),
    drains.closes_are_announced: lambda call: with_end(call, outcome="unknown"),
    drains.successors_take_over: lambda call: with_end(call, outcome="not_executed"),
    drains.processes_survive_and_drain: lambda event: vars(event).update(died=["one"], status=1),
    drains.drains_end: lambda fault: setattr(fault, "held", fault.began + 2.5),
}
# A long wait that runs into the outages, which must not excuse it.
SECOND_DOCTORINGS = {moves.messages_move: lambda gap: vars(gap).update(began=0, t=gap.t + 60)}


def catches_doctoring(record, rule, verdicts):
    kept = [subject for subject, complaint in verdicts if not complaint and subject.action != "flood"]
    kept = [
        subject for subject in kept if subject.event != "send" or subject.end
    ]  # A killed caller's has no end.
    if not kept:
        return None
    doctorings = [table[rule] for table in (DOCTORINGS, SECOND_DOCTORINGS) if rule in table]
    return all(catches(record, rule, kept[0], doctor) for doctor in doctorings)


def catches(record, rule, subject, doctor):
    original = copy.copy(vars(subject))
    doctor(subject)
    caught = any(complaint for judged, complaint in rule(record) if judged is subject)
    vars(subject).clear()
    vars(subject).update(original)
    return caught


def reason(call):
    """The name of its error, without the outcome around it or the details inside."""
    return re.sub(r" ?[{(].*", "", re.sub(r"^\w+\(|\)$", "", call.end.reason or "")) if call.end else ""


def describe(record):
    def is_clear(gap):
        return all(fault.action == "flood" for fault in record.outages_of(gap.hosts, gap.began, gap.t))

    long_calls = [
        call for call in errors.should_succeed(record) if errors.is_long_on_a_bad_link(record, call)
    ]
    lengths = {
        "gap": [gap.t - gap.began for gap, _ in moves.messages_move(record) if is_clear(gap)],
        "drain": [fault.held - fault.began for fault in record.outages if fault.action == "drain"],
        "refusal": [call.end.t - call.t for call in record.calls if reason(call) == "Overloaded"],
    }
    figures = [
        f"transfers resumed: {sum(bool(call.end and call.end.resumed) for call in record.calls)}",
        f"long calls on bad links, not judged: {dict(Counter(map(errors.unplanned_error, long_calls)))}",
        "longest " + ", ".join(f"{name} {max(all):.3f} s" for name, all in lengths.items() if all),
    ]
    if shares := [f"{len(overload.finished(flood))}/{overload.fitting(flood)}" for flood in record.floods]:
        figures.append(f"finished, of what fitted in each flood: {' '.join(shares)}")
    if shares := [
        f"{len(overload.refused_at_once(f))}/{overload.excess(f)}"
        for f in record.floods
        if overload.excess(f)
    ]:
        figures.append(f"refused at once, of what could not fit: {' '.join(shares)}")
    return dict(
        sent=Counter(f"relayed {call.kind}" for call in record.calls),
        ended=Counter(f"{call.outcome} {reason(call)}".strip() for call in record.calls),
        faults=Counter(fault.action for fault in record.events["fault"]),
        relay=Counter(record.events["relayed"][0].counts),
        figures=figures,
    )


def tell(subject):
    return {k: v for k, v in vars(subject).items() if v is not None and not isinstance(v, (Event, list))}


def judge(folder):
    record, verdicts = Record(folder), {}
    facts = describe(record)
    flaws = (
        []
        if any(call.outcome == "ok" for call in record.calls)
        else ["no call succeeded, so the run proves nothing"]
    )
    for rule in RULES:
        if judged := list(rule(record)):
            broken = [f"{it}: {tell(subject)}" for subject, it in judged if it and not isinstance(it, Late)]
            caught = catches_doctoring(record, rule, judged)
            verdicts[rule.__name__] = len(judged), broken, bool(caught)
            flaws += [f"{rule.__name__} missed a doctored record"] * (caught is False)
            if late := sum(isinstance(complaint, Late) for _, complaint in judged):
                facts["figures"].append(f"a late core accounts for {late} misses of {rule.__name__}")
    if flaws:
        verdicts["the_run_is_sound"] = len(flaws), flaws, False
    return facts, verdicts
