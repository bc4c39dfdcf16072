#!/usr/bin/env python3
"""Judges the records in the folders given. Then it doctors them, to show that each rule can fail."""

import copy
import re
import sys
from collections import Counter
from pathlib import Path

import rules
from record import Event, Record


def with_end(call, **fields):
    call.end = Event(**vars(call.end) | fields) if call.end else Event(t=call.t, **fields)
    call.outcome = call.end.outcome


def lose_two_in_three(flood):
    flood.calls = [call if n % 3 == 2 else Event() for n, call in enumerate(sorted(flood.calls, key=reason))]


# How to spoil a subject that a rule found in order.
DOCTORINGS = {
    rules.whole_requests: lambda call: setattr(call, "digest", "other"),
    rules.whole_responses: lambda call: with_end(call, digest="other"),
    rules.at_most_once: lambda call: setattr(call, "runs", [call, call]),
    rules.runs_where_sent: lambda call: setattr(call, "runs", [Event(host=call.peer + 1)]),
    rules.not_executed_is_true: lambda call: setattr(call, "runs", [call]),
    rules.executed_is_true: lambda call: setattr(call, "runs", []),
    rules.calls_end: lambda call: with_end(call, t=call.t + 2.001),
    rules.timeouts_are_kept: lambda call: with_end(call, t=call.timeout.t + call.timeout.seconds + 0.5),
    rules.silence_is_noticed: lambda call: with_end(call, t=call.end.t + 2.5),
    rules.handlers_are_stopped: lambda call: setattr(call, "stopped", None),
    rules.no_needless_errors: lambda call: with_end(call, outcome="unknown"),
    rules.no_needless_misses: lambda call: with_end(call, outcome="miss"),
    rules.restarts_are_ridden_out: lambda call: with_end(call, outcome="failed"),
    rules.messages_move: lambda gap: vars(gap).update(began=0, t=0.501),
    rules.messages_start: lambda message: setattr(message, "first", message.first + 0.7),
    rules.messages_move_to_the_end: lambda call: with_end(call, t=call.t + 2.7),
    rules.most_of_what_fits_finishes: lose_two_in_three,
    rules.overload_is_refused: lambda call: with_end(call, outcome="unknown"),
    rules.refusals_come_early: lambda call: with_end(call, t=call.t + 1.001),
    rules.objects_are_whole: lambda call: with_end(call, digest="other"),
    rules.buffers_are_let_go: lambda call: setattr(call, "touched", Event(changed=True)),
    rules.memory_stays_put: lambda look: setattr(look, "changed", True),
    rules.payloads_are_sealed: lambda relayed: setattr(relayed, "counts", {"plain": 1}),
    rules.drains_take_nothing_new: lambda call: setattr(call, "runs", [call]),
    rules.closes_are_announced: lambda call: with_end(call, outcome="unknown"),
    rules.successors_take_over: lambda call: with_end(call, outcome="not_executed"),
    rules.processes_survive_and_drain: lambda event: vars(event).update(died=["one"], status=1),
    rules.drains_end: lambda fault: setattr(fault, "held", fault.began + 2.5),
}
# A long wait that runs into the outages, which must not excuse it.
SECOND_DOCTORINGS = {rules.messages_move: lambda gap: vars(gap).update(began=0, t=gap.t + 60)}


def catches_doctoring(record, rule, verdicts):
    kept = [subject for subject, complaint in verdicts if not complaint and subject.action != "flood"]
    kept = [subject for subject in kept if subject.event != "send" or subject.end]  # A killed caller's has no end.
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

    print("  sent:", dict(Counter(call.kind for call in record.calls)))
    print("  outcomes:", dict(Counter(f"{call.outcome} {reason(call)}".strip() for call in record.calls)))
    print("  faults:", dict(Counter(fault.action for fault in record.events["fault"])))
    print("  relay:", record.events["relayed"][0].counts)
    print("  transfers resumed:", sum(bool(call.end and call.end.resumed) for call in record.calls))
    long_calls = [call for call in rules.should_succeed(record) if rules.is_long_on_a_bad_link(record, call)]
    print("  long calls on bad links, not judged:", dict(Counter(map(rules.unplanned_error, long_calls))))
    lengths = {
        "gap": [gap.t - gap.began for gap, _ in rules.messages_move(record) if is_clear(gap)],
        "drain": [fault.held - fault.began for fault in record.outages if fault.action == "drain"],
        "refusal": [call.end.t - call.t for call in record.calls if reason(call) == "Overloaded"],
    }
    print("  longest, in seconds:", {name: round(max(all), 3) for name, all in lengths.items() if all})
    if shares := [round(rules.share_finished(flood), 2) for flood in record.floods if flood.messages]:
        print("  finished, of what fitted in each flood:", shares)


def report(folder):
    """Prints the verdicts, and returns whether every promise was kept."""
    record = Record(folder)
    kept = any(call.outcome == "ok" for call in record.calls)  # A run in which nothing happened proves nothing.
    print(folder)
    describe(record)
    for rule in rules.RULES:
        verdicts = list(rule(record))
        complaints = [(subject, complaint) for subject, complaint in verdicts if complaint]
        broken = [pair for pair in complaints if not isinstance(pair[1], rules.Late)]
        caught = catches_doctoring(record, rule, verdicts)
        kept &= not broken and caught is not False
        if verdicts:
            doctored = {True: "caught", False: "MISSED", None: "not tried"}[caught]
            counts = f"{len(verdicts):7} judged {len(broken):4} broken {len(complaints) - len(broken):4} late core"
            print(f"  {rule.__name__:28}{counts}; doctoring {doctored}")
        for subject, complaint in broken[:5]:
            fields = {k: v for k, v in vars(subject).items() if v is not None and not isinstance(v, (Event, list))}
            print(f"      {complaint}: {fields}")
    return kept


if __name__ == "__main__":
    sys.exit(0 if all([report(Path(folder)) for folder in sys.argv[1:]]) else 1)
