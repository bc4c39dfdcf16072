"""Plays the scenes, judges their records, and prints a verdict for each promise. `run` starts this."""

import argparse
import gc
import multiprocessing
import os
import random
import re
import signal
import sys
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

import cluster
import scenes
from record import BLOCKS, MS, OUTCOMES, Record
from rules import RULES, SLACK, lateness, timer

HERE = Path(__file__).parent
BROKEN, CANNOT_RUN = 10, 2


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
    gc.disable()
    record, verdicts = Record(folder), {}
    record.figures = []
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
        return it["kind"] + (f" ({it['detail']} disk)" if it["kind"] == "kill" and it["detail"] else "")

    faults = Counter(kind(it) for it in record.events if it["kind"] != "pause-twin")
    lines = [
        f"{name}: {complaint}\n" for name, (_, complaints, _) in verdicts.items() for complaint in complaints
    ]
    (folder / "complaints.txt").write_text("".join(lines))
    return record.name, verdicts, counts, faults, outcomes, record.figures


def listed(counts):
    return ", ".join(f"{count:,} {name}" for name, count in counts.items() if count) or "none"


def promises():
    for number, cells in re.findall(
        r"^\| (P\d+) \|(.*)\|$", (HERE.parents[1] / "docs/promise-list.md").read_text(), re.M
    ):
        text, *_, judged_by = cells.split(" | ")
        patterns = [
            it.replace(".", r"\.").replace("*", ".*")
            for it in re.findall(r"`([a-z]+\.[a-z0-9*-]+)`", judged_by)
        ]
        names = [name for name in RULES if any(re.fullmatch(it, name) for it in patterns)]
        only = re.search(r"in the scene `(\w+)`", judged_by)
        yield number, text.strip(), names, only and only[1]


def report(folders):
    with multiprocessing.get_context("fork").Pool(
        min(8, len(os.sched_getaffinity(0))), maxtasksperchild=1
    ) as pool:
        results = pool.map(judge, folders, 1)
    rules, counts, faults = defaultdict(dict), Counter(), Counter()
    for name, verdicts, its_counts, its_faults, outcomes, figures in results:
        print(
            f"\n{name}: {listed(its_counts)}\n    calls ended: {listed(outcomes)}\n    faults: {listed(its_faults)}"
        )
        print("".join(f"    {it}\n" for it in figures), end="")
        counts, faults = counts + its_counts, faults + its_faults
        for rule, verdict in verdicts.items():
            rules[rule][name] = verdict
    print(f"\n{'Rule':20}{'judged':>11}{'broken':>8}  caught a doctored record")
    for rule in RULES:
        judged, complaints, caught = zip(*rules[rule].values(), strict=False) if rules[rule] else ((), (), ())
        print(
            f"{rule:20}{sum(judged):>11,}{sum(map(len, complaints)) or '':>8}  {'yes' if any(caught) else 'NO' if judged else '-'}"
        )
    for rule in RULES:
        for name, (_, complaints, _) in rules[rule].items():
            if complaints:
                print(f"\n{rule} is broken {len(complaints):,} times in the scene {name}:")
                print(
                    "".join(f"    {it}\n" for it in complaints[:: max(1, len(complaints) // 3)][:3]), end=""
                )
    print()
    unjudged, tally = [], Counter()
    for number, text, names, only in promises():
        verdicts = [
            (rule, name, it) for rule in names for name, it in rules[rule].items() if only in (None, name)
        ]
        broken = [f"{rule} in {name}" for rule, name, it in verdicts if it[1]]
        if not verdicts:
            unjudged.append(number)
            continue
        tally["BROKEN" if broken else "held"] += 1
        print(f"{number:5}{'BROKEN' if broken else 'held':7}{text if len(text) < 100 else text[:96] + '...'}")
        print(f"{'':12}by {', '.join(broken)}\n" if broken else "", end="")
    print(
        f"\nNot judged by this run: {' '.join(unjudged)}\nIn all: {listed(counts)}\nFaults: {listed(faults)}"
    )
    print(f"Every complaint is in {folders[0].parent}/SCENE/complaints.txt")
    print(f"Promises: {tally['held']} held, {tally['BROKEN']} broken, {len(unjudged)} not judged")
    return any(complaints for verdicts in rules.values() for _, complaints, _ in verdicts.values())


def main():
    listing = "\n".join(
        f"  {name:10}{seconds:3} s  {function.__doc__}" for name, (function, seconds) in scenes.SCENES.items()
    )
    parser = argparse.ArgumentParser(
        "run", epilog="scenes:\n" + listing, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=int, help="the length of each scene, in place of its own (at least 10)"
    )
    parser.add_argument("--judge", action="store_true", help="only judge again what this seed left")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("scenes", nargs="*", metavar="SCENE")
    options = parser.parse_intermixed_args()
    if set(options.scenes) - set(scenes.SCENES) or options.seconds is not None and options.seconds < 10:
        parser.error("no such scene, or too short a time. Try --help")
    if not options.judge and not (options.inside and os.getpid() == 1):
        parser.error("start this through `run`, which gives it namespaces of its own")
    work, names = Path("target/audit").resolve(), options.scenes or list(scenes.SCENES)
    out = work / "records" / f"seed-{options.seed}"
    if options.judge:
        return int(report([out / name for name in names if (out / name / "scene.json").exists()]))
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: os._exit(CANNOT_RUN))
    allowed = sorted(os.sched_getaffinity(0))
    cores, memory = allowed[:10], cluster.prepare(work, options.seed)
    if len(cores) < 10:
        print(
            f"Only {len(cores)} cores, of the 10 that the scenes want: loads are scaled down, and Fast is not judged."
        )
    os.sched_setaffinity(0, cores[:2])
    played = []
    for name in names:
        scene, began = (
            scenes.make(name, random.Random(f"{options.seed} {name}"), options.seconds, len(cores)),
            time.time(),
        )
        try:
            cluster.Cluster(scene, options.seed, cores, work, memory).play(out / name)
            played.append(out / name)
            print(f"played {name}, seed {options.seed}, in {time.time() - began:.0f} s", flush=True)
        except cluster.HarnessError as error:
            print(f"COULD NOT PLAY {name}: {error}", flush=True)
    os.sched_setaffinity(0, allowed)
    is_broken = played and report(played)
    if len(played) < len(names):
        print(f"{len(names) - len(played)} of the scenes could not be played: see above")
    return BROKEN if is_broken else CANNOT_RUN if len(played) < len(names) else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(CANNOT_RUN)
