"""The part of the audit that calls the library through its public API, beside twins that play the same load over TCP."""

import fnmatch
import os
import random
from collections import Counter
from pathlib import Path

import cluster
import scenes
from promises import TABLE
from record import BLOCKS, MS, OUTCOMES, Record
from rules import RULES, SLACK, lateness, timer

SCENES = {name: function.__doc__ for name, (function, _) in scenes.SCENES.items()}


def play(name, seed, seconds, out):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    Path("pool").write_bytes(random.Random(seed).randbytes(cluster.POOL_BYTES))
    scene = scenes.make(name, random.Random(f"{seed} {name}"), seconds, len(cores))
    cluster.Cluster(scene, seed, cores, Path(os.environ["AUDIT_WORK"]), Path.cwd()).play(out)


def promises(rule, scene):
    def matches(name, patterns):
        return any(fnmatch.fnmatch(name, it) for it in patterns.split())

    return [number for number, rules, where in TABLE if matches(rule, rules) and matches(scene, where)]


def can_fail(record, name, passed):
    """Spoils, in a copy of this process, something that the rule has passed, and sees whether it then complains."""
    judge, spoil = RULES[name]
    for subject in passed:
        if not (child := os.fork()):
            try:
                spoil(record, subject)
                os._exit(0 if any(complaint and it is subject for it, complaint in judge(record)) else 1)
            finally:
                os._exit(1)
        if os.waitpid(child, 0)[1] == 0:
            return True
    return False


def judge(folder):
    record, verdicts = Record(folder), {}
    for name, (rule, _) in RULES.items():
        judged = list(rule(record))
        if judged:
            passed = [it for it, complaint in judged if not complaint]
            samples = passed[len(passed) // 8 :: max(1, len(passed) // 4)][:4]
            verdicts[name] = (
                len(judged),
                [complaint for _, complaint in judged if complaint],
                bool(samples) and can_fail(record, name, samples),
            )
    over = [it for it in record.calls if it.end and it.end - it.begin > timer(it) + SLACK]
    by_runtime = [
        late
        for it in over
        if not it.flags & BLOCKS and (late := lateness(record, it, record.frozen[it.src])) > SLACK
    ]
    if over:
        record.figures.append(
            f"{len(over)} calls outlasted their timer by over 100 ms, pauses included; {len(by_runtime)} while sleeping threads were on time"
            + (f" (by up to {max(by_runtime) / MS:.0f} ms)" if by_runtime else "")
        )
    outcomes = Counter(OUTCOMES[it.outcome] for it in record.calls if it.end)
    counts = Counter(calls=len(record.calls), streams=len(record.streams[1]), transfers=len(record.transfers))
    counts += Counter(
        {
            "gRPC calls": len(record.streams[2]),
            "cache requests": len(record.asks),
            "calls by TCP": len(record.tcp),
        }
    )

    def kind(it):
        return it["kind"] + (f" ({it['detail']})" if it["kind"] == "kill" and it["detail"] else "")

    faults = Counter(kind(it) for it in record.events if it["kind"] not in ("pause-twin", "count"))
    return dict(sent=counts, ended=outcomes, faults=faults, figures=record.figures), verdicts
