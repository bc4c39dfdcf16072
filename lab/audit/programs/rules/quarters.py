"""Rules for a service that restarts by quarters. A `fan-out` is a step, a `visit` is a run, and a member's node is named by its address."""

import math

from record import Item

from rules import delaying, rule, setting
from rules.excuses import RECOVERY, SILENCE, held, took

# A change of the file counts "within 0.5 s".
FOLLOW_SECONDS = 0.6


def steps(record):
    """Each step, with the members that ran each of its calls."""
    visits = record.by("call", "visit")
    for step in record.of("fan-out"):
        yield step, [[it.node for it in visits[f"{step.id}/{nth}"]] for nth in range(len(step.wanted))]


def visiting(*nodes):
    return lambda record, step: [record.add(Item(kind="visit", call=f"{step.id}/0", node=it)) for it in nodes]


def owners(record, step, nth):
    """The owners of a call's key, under every list that its caller may have had."""
    since = step.begin - FOLLOW_SECONDS - held(record, [step.node], step.begin - 1, step.begin)
    rosters = [it for it in record.of("roster") if it.begin < step.end]
    older = [it for it in rosters if it.begin < since]
    return {it.owners[step.wanted[nth]] for it in rosters[max(0, len(older) - 1) :]}


@rule("quarter.once", visiting("a", "b"), setting(outcomes=["not executed"]), setting(outcomes=["wrong"]))
def once(record):
    for step, runs in steps(record):
        most = 2 if "backup" in step.way else 1
        allowed = {"ok": range(1, most + 1), "not executed": [0], "failed": range(most + 1), "wrong": []}
        wrong = [
            f"a call by {step.way} ended {outcome}, and ran at {nodes}"
            for outcome, nodes in zip(step.outcomes or [], runs, strict=False)
            if len(nodes) not in allowed[outcome] or len(set(nodes)) < len(nodes)
        ]
        yield step, wrong and wrong[0]


@rule("quarter.ends", delaying(9), setting(end=math.inf))
def ends(record):
    for step in record.of("fan-out"):
        is_late = step.end - step.begin > SILENCE and took(record, step) > SILENCE
        yield step, is_late and f"a step by {step.way} took {step.end - step.begin:.2f} s"


@rule("quarter.placement", visiting("stranger"))
def placement(record):
    for step, runs in steps(record):
        for nth, nodes in enumerate(runs) if step.way in ("key", "member") else ():
            right = owners(record, step, nth) if step.way == "key" else {step.names[nth]}
            yield step, set(nodes) - right and f"a call by {step.way} for {right} ran at {nodes}"


def is_excused(record, step, nth):
    """A drain excuses nothing, unless the successor's process took over a second to start."""
    faults = [it for it in record.of("fault") if it.begin < step.end and step.begin < it.end + RECOVERY]
    lost = {it.target for it in faults if it.how in ("kill", "cut")}
    slow = {it.target for it in faults if it.how == "drain" and it.since and it.end - it.since > 1}
    if "backup" in step.way:
        return len(lost) > 1
    if step.way == "any":
        return bool(lost)
    needed = {step.names[nth]} if step.way == "member" else owners(record, step, nth)
    return bool(needed & (lost if step.way == "key or next" else lost | slow))


@rule("quarter.needless", setting(errors=["doctored"]))
def needless(record):
    for step in record.of("fan-out"):
        errors = [it for nth, it in enumerate(step.errors or []) if it and not is_excused(record, step, nth)]
        yield (
            step,
            errors and f"{len(errors)} by {step.way}, after {step.end - step.begin:.2f} s: {errors[0]}",
        )
