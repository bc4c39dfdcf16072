"""Compares the languages, each calling its own server, in turn. Every response is checked.

    lab/languages/build --release
    unshare -Urn python3 lab/languages/bench.py calls
    lanebreak sim steps-few --out runs/steps && unshare -Urn python3 lab/languages/bench.py play runs/steps

`calls` times lone calls on loopback. `play` runs the trace of a lab's folder through the kernel rack's queues,
at 10 Gbit/s. Its host 0 must make all the calls. That host has six cores, and each other two.
"""

import argparse
import csv
import itertools
import math
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from hosts import COMMANDS, ROOT, Host, use_new_key

sys.path.append(str(ROOT / "crates/python/bench"))
import rack  # type: ignore[import-not-found]

CALLS = {
    "100 B, us": "call {} get 100 100 5000",
    "16 MB response, us": "call {} get 100 16000000 40",
    "the same into a buffer, us": "into {} get 100 16000000 40",
    "16 MB request, us": "call {} get 16000000 100 40",
}


def calls(language: str) -> dict[str, float]:
    with Host(language, "127.0.0.1:7400"), Host(language, "127.0.0.1:7500") as caller:
        lines = {name: line for name, line in CALLS.items() if "grpc" not in language or "into" not in line}
        return {
            name: int(caller.ask(line.format("127.0.0.1:7400")).removeprefix("ok ")) / 1e3
            for name, line in lines.items()
        }


def cores_of(host: int) -> str:
    cores = sorted(os.sched_getaffinity(0))
    hub = min(6, len(cores) // 2)
    own = cores[:hub] if host == 0 else [cores[hub + (2 * host - i) % (len(cores) - hub)] for i in (1, 2)]
    return ",".join(map(str, own))


def start_on_rack(stack: ExitStack, language: str, host: int) -> Host:
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    stack.enter_context(holder)
    assert holder.stdout and holder.stdout.readline()
    rack.plug_in(host, holder.pid, "congctl cubic rto_min 1ms")
    wrapper = ["nsenter", f"--net=/proc/{holder.pid}/ns/net", "taskset", "-c", cores_of(host)]
    return stack.enter_context(Host(language, f"{rack.address(host)}:7400", wrapper))


def play(language: str, folder: Path, scratch: Path) -> dict[str, float]:
    rows, phases = (
        list(csv.DictReader((folder / f"{name}.csv").read_text().splitlines()))
        for name in ["trace", "phases"]
    )
    rows = [r for r in rows if float(r["start_us"]) < 6.6e6]
    language, _, os.environ["TRIAL"] = language.partition(":")
    steps = [list(step) for _, step in itertools.groupby(rows, lambda row: row["step"] or object())]
    hosts = 1 + max(int(row["dst"]) for row in rows)
    with (scratch / "trace").open("w") as trace:
        for step in steps:
            each = (
                f"{rack.address(int(row['dst']))}:7400,{row['request_bytes']},{row['response_bytes']}"
                for row in step
            )
            print(int(float(step[0]["start_us"]) * 1e3), *each, file=trace)
    with ExitStack() as stack:
        caller, *_ = [start_on_rack(stack, language.split("/")[-1 if host else 0], host) for host in range(hosts)]
        for host, size in itertools.product(range(1, hosts), [100, 100_000]):
            assert caller.ask(f"call {rack.address(host)}:7400 get 100 {size} 1").startswith("ok ")
        verdict, *took = caller.ask(f"play {scratch / 'trace'}").split()
    assert verdict == "ok"

    by_phase, waves = defaultdict(list), defaultdict(list)
    for (row, *_), milliseconds in zip(steps, (int(each) / 1e6 or math.inf for each in took), strict=True):
        start = float(row["start_us"])
        if row["step"]:
            by_phase[next(it["phase"] for it in phases if start < float(it["end_us"]))].append(milliseconds)
        else:
            waves[start].append((milliseconds, int(row["response_bytes"])))
    figures = {
        f"{phase} P{percent}, ms": sorted(by_phase[phase])[len(by_phase[phase]) * percent // 100]
        for phase, percent in itertools.product(["quiet", "flood"], [50, 99])
    }
    rates = [8 * sum(size for _, size in wave) / max(wave)[0] / 1e6 for wave in waves.values()]
    return figures | {"Gbit/s": statistics.median(rates), "failed": took.count("0")}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["calls", "play"])
    parser.add_argument("folder", type=Path, nargs="?", default="runs/steps")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--languages", nargs="+")
    options = parser.parse_args()
    languages = options.languages or [
        "rust",
        "c" if options.what == "calls" else "go-into",
        "go",
        "lbgrpc",
        "grpc",
    ]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    runs = defaultdict(list)
    with tempfile.TemporaryDirectory() as scratch:
        use_new_key(Path(scratch))
        for language in languages * options.runs:
            runs[language].append(
                calls(language) if options.what == "calls" else play(language, options.folder, Path(scratch))
            )
            print(language, *(f"{v:.2f}".rstrip("0") for v in runs[language][-1].values()), flush=True)
    return
    names = list(runs[languages[0]][0])
    print("| |", " | ".join(names), "|\n" + "|---" * (1 + len(names)) + "|")
    for language, results in runs.items():
        columns = ([round(result[name], 2) for result in results if name in result] for name in names)
        cells = (
            f"{statistics.median(it):.5g} ({min(it):.5g} to {max(it):.5g})" if it else "" for it in columns
        )
        print(f"| {language} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
