#!/usr/bin/env python3
"""Judges a folder written by `lanebreak merge`, without the lab's checkers. Then it doctors a call, as a control."""

import csv
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

from rules.common import LIMIT, SLACK

SKEW = 0.1  # Between two machines' clocks, and in the times of cuts, which are noted by hand.
Call = namedtuple("Call", "row start hosts issued ended outcome runs")
Fault = namedtuple("Fault", "action began ended hosts")


def rows(folder, name):
    with open(folder / f"{name}.csv") as file:
        yield from csv.DictReader(file)


def seconds(nanoseconds):
    return int(nanoseconds) / 1e9 if nanoseconds else None


def read_faults(folder):
    """Hosts that were isolated at the same time were one side of a partition."""
    hosts = defaultdict(set)
    for event in rows(folder, "events"):
        hosts[event["action"], seconds(event["began_ns"]), seconds(event["ended_ns"])].add(
            int(event["target"])
        )
    return [Fault(*key, side) for key, side in hosts.items()]


def read_calls(folder):
    runs = defaultdict(list)
    for run in rows(folder, "executions"):
        runs[int(run["row"])].append((int(run["host"]), run["intact"] == "1"))
    for row, (asked, got) in enumerate(zip(rows(folder, "trace"), rows(folder, "calls"), strict=True)):
        assert int(got["row"]) == row
        hosts, times = (
            (int(asked["src"]), int(asked["dst"])),
            map(seconds, (got["issued_ns"], got["ended_ns"])),
        )
        yield Call(row, int(asked["start_us"]) / 1e6, hosts, *times, got["outcome"], runs.pop(row, []))
    assert not runs, "something ran that nobody sent"


def excuses(fault, call):
    touched = [host in fault.hosts for host in call.hosts]
    is_between = touched[0] != touched[1] if fault.action == "isolate" else any(touched)
    over = fault.ended + (1 if fault.action == "kill" else SKEW)
    return is_between and fault.began - SKEW <= call.ended and call.issued <= over


def complaint(call, faults):
    def at_caller(action):
        return [fault for fault in faults if fault.action == action and call.hosts[0] in fault.hosts]

    allowed = {"ok": [1], "executed": [1], "not_executed": [0]}.get(call.outcome, [0, 1])
    if call.outcome == "corrupt" or any(run != (call.hosts[1], True) for run in call.runs):
        return "not whole"
    if len(call.runs) not in allowed:
        return "not once"
    if call.outcome == "caller_down":
        began = call.issued or call.start
        was_down = any(kill.began - LIMIT <= began <= kill.ended + SKEW for kill in at_caller("kill"))
        return None if was_down else "its caller was up"
    if call.outcome == "hung":
        return "hung"
    if call.ended > (due := call.issued + LIMIT):
        if not any(pause.began <= due and call.ended <= pause.ended + SLACK for pause in at_caller("pause")):
            return "late"
    if call.outcome != "ok" and not any(excuses(fault, call) for fault in faults):
        return "needless error"


def catches_doctoring(call):
    doctored = [
        call._replace(outcome="corrupt"),
        call._replace(runs=[(call.hosts[1], False)]),
        call._replace(runs=call.runs * 2),
        call._replace(runs=[]),
        call._replace(outcome="not_executed"),
        call._replace(outcome="caller_down"),
        call._replace(outcome="hung"),
        call._replace(outcome="unknown"),
        call._replace(ended=call.issued + 2.001),
    ]
    return all(complaint(call, FAULTS) for call in doctored)


FOLDER = Path(sys.argv[1])
FAULTS, calls = read_faults(FOLDER), list(read_calls(FOLDER))
broken = [(what, call) for call in calls if (what := complaint(call, FAULTS))]
caught = catches_doctoring(next(call for call in calls if call.outcome == "ok"))
print("outcomes:", dict(Counter(call.outcome for call in calls)))
print("broken:", dict(Counter(what for what, _ in broken)), *broken[:10], sep="\n  ")
print("doctoring", "caught" if caught else "MISSED")
sys.exit(0 if caught and not broken else 1)
