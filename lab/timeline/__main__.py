"""Prints where the time of the main job goes. README.md has the commands."""

import argparse
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import mean, median

import critical
from kernel import Trace
from records import NEVER, Run, Step

# Ethernet's bytes around each packet, and those of IP and UDP in it.
FRAMING, HEADERS = 38, 28
# A cause is left out if it is under this part of both kinds of step.
LEAST_SHARE = 0.02


def quantile(values: Iterable[int], part: float) -> int:
    ordered = sorted(values)
    return ordered[min(int(part * len(ordered)), len(ordered) - 1)]


def show(ns: float, unit: float = 1e3) -> str:
    return "never" if ns > NEVER / 1e6 else f"{ns / unit:,.0f}"


def spread(groups: Iterable[Sequence[int]], unit: float = 1e3) -> str:
    """When half of a group, 90% and the last had finished: the median of each over the groups."""
    marks = [[quantile(group, part) for part in (0.5, 0.9, 1)] for group in groups]
    return "; ".join(show(median(mark), unit) for mark in zip(*marks, strict=True))


def table(heading: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (heading, ["---"] * len(heading), *rows):
        print("|", " | ".join(row), "|")
    print()


def typical_and_slowest(runs: Sequence[Sequence[Step]]) -> tuple[list[Step], list[Step]]:
    """The middle fifth of each run's steps, and its slowest 1%."""
    ordered = [sorted(steps, key=lambda step: step.took) for steps in runs]
    typical = [step for it in ordered for step in it[len(it) * 2 // 5 : len(it) * 3 // 5]]
    return typical, [step for it in ordered for step in it[len(it) * 99 // 100 :]]


def print_totals(runs: Sequence[Run]) -> None:
    for name, kind in (("Quiet", [run.quiet for run in runs]), ("Flood", [run.flood for run in runs])):
        p50, p99 = (
            "; ".join(show(quantile((it.took for it in steps), q)) for steps in kind) for q in (0.5, 0.99)
        )
        print(f"{name} steps, us: P50 {p50}, P99 {p99}")
    waves, topology = [wave for run in runs for wave in run.waves], runs[0].topology
    on_the_wire = waves[0].size * 8 * (topology["mtu"] + FRAMING) / (topology["mtu"] - HEADERS)
    ends = spread(([end - wave.issued for end in wave.ends] for wave in waves), 1e6)
    print(
        f"Shards, ms (half; 90%; last): {ends}. The link needs {show(on_the_wire / topology['link_gbps'], 1e6)}\n"
    )


def print_handlers(runs: Sequence[Run]) -> None:
    for run in runs:
        run.align_clocks()
    kinds = typical_and_slowest([run.flood for run in runs])
    handled = [
        spread([it.handled - step.issued for it in step.shares.values()] for step in of) for of in kinds
    ]
    ended = [show(median(step.took for step in steps)) for steps in kinds]
    table(
        ("us (half; 90%; last)", "Typical", "Slowest 1%"),
        [("handler began", *handled), ("step ended", *ended)],
    )
    last = Counter(max(step.shares, key=lambda host: step.shares[host].handled) for step in kinds[1])
    print(
        f"Last of the slowest {len(kinds[1])}:", ", ".join(f"host {h} x{n}" for h, n in last.most_common(5))
    )


def print_paths(runs: Sequence[Run], quiet: bool) -> None:
    kinds: tuple[list[critical.Path], list[critical.Path]] = [], []
    shares: Counter[str] = Counter()
    wanted = 0
    for run in runs:
        trace = Trace(run.folder / "perf.data", run.report["details"]["zero_ns"])
        for paths, steps in zip(kinds, typical_and_slowest([run.quiet if quiet else run.flood]), strict=True):
            paths += filter(None, (critical.follow(trace, step) for step in steps))
            wanted += len(steps)
        for wave in run.waves:
            shares += trace.core_shares(wave.issued, max(wave.ends))
    phases = [
        (name, *(spread([times[nth] for times in path.times.values()] for path in paths) for paths in kinds))
        for nth, name in enumerate(critical.PHASES)
    ]
    table(("us (half; 90%; last)", "Typical", "Slowest 1%"), phases)
    totals = [mean(path.step.took for path in paths) for paths in kinds]
    causes = {
        cause: [mean(path.causes[cause] for path in paths) for paths in kinds]
        for cause in sorted({cause for paths in kinds for path in paths for cause in path.causes})
    }
    large = {
        cause: means
        for cause, means in causes.items()
        if any(ns > LEAST_SHARE * total for ns, total in zip(means, totals, strict=True))
    }
    rows = [(cause, *map(show, means)) for cause, means in (large | {"all": totals}).items()]
    table(("Critical path, mean us", "Typical", "Slowest 1%"), rows)
    in_waves = sum(max(wave.ends) - wave.issued for run in runs for wave in run.waves)
    print("Cores in a wave:", ", ".join(f"{kind} {ns / in_waves:.2f}" for kind, ns in shares.most_common(5)))
    print(f"Followed {sum(map(len, kinds))} of {wanted} steps")


def main() -> None:
    parser = argparse.ArgumentParser(prog="lab/timeline", description=__doc__)
    parser.add_argument(
        "runs", nargs="+", type=Path, help="folders of runs of one transport, which are pooled"
    )
    parser.add_argument(
        "--quiet", action="store_true", help="follow the steps of the quiet phases, not the flood's"
    )
    arguments = parser.parse_args()
    try:
        runs = [Run(folder) for folder in arguments.runs]
        if not all(run.flood and run.quiet for run in runs):
            parser.error("each run needs steps in a quiet phase and during a wave of shards")
        print_totals(runs)
        if all((run.folder / "perf.data").exists() for run in runs):
            print_paths(runs, arguments.quiet)
        else:
            print_handlers(runs)
    except FileNotFoundError as error:
        parser.error(str(error))


main()
