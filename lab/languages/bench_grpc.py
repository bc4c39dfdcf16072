"""Compares each gRPC library over Lanebreak with itself over plain HTTP/2, in turn, on loopback.

    lab/languages/build --release && cargo build --release --bin lanebreak && pip install grpcio
    python3 lab/languages/bench_grpc.py [go] [tonic] [grpcio]

A step is 36 lookups of 100 B to 2 KB, by Zipf's law, over ten servers. Every response is checked. Times are for
one step at a time, and processor time, which is that of all processes, also for 16. The caller has one core, and
the servers share two others. grpcio goes through a pair of proxies for each server, on the same cores.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from hosts import BUILT, HERE, ROOT, use_new_key

PROGRAMS: dict[str, list[str | Path]] = {
    "go": [BUILT / "steps-go"],
    "tonic": [BUILT / "steps-tonic"],
    "grpcio": [sys.executable, HERE / "steps_grpcio.py"],
}
SERVERS, BUSY_WIDTH = 10, 16
FIGURES = ["P50, us", "P99, us", "CPU, us", "Busy: the caller's CPU, us", "The servers', us", "Both, us"]


def cpu_us(processes: list[subprocess.Popen[str]]) -> float:
    # This is the number that clock_getcpuclockid gives.
    return sum(time.clock_gettime(~process.pid << 3 | 2) for process in processes) * 1e6


def measure(library: str, transport: str, port: int, milliseconds: int) -> list[float]:
    cores = sorted(os.sched_getaffinity(0))
    calling: list[subprocess.Popen[str]] = []
    serving: list[subprocess.Popen[str]] = []
    with ExitStack() as stack:

        def start(side: list[subprocess.Popen[str]], *command: str | Path) -> None:
            own = ",".join(map(str, cores[:1] if side is calling else cores[1:3]))
            process = subprocess.Popen(
                ["taskset", "-c", own, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            assert process.stdout and process.stdout.readline(), command
            side.append(process)

        addresses = []
        for first in range(port, port + 4 * SERVERS, 4):
            address, inlet, outlet = (f"127.0.0.1:{first + it}" for it in range(3))
            start(serving, *PROGRAMS[library], transport, "serve", address)
            if (library, transport) == ("grpcio", "lanebreak"):
                proxy: list[str | Path] = [ROOT / "target/release/lanebreak", "proxy"]
                start(
                    serving,
                    *proxy,
                    "out",
                    "--listen",
                    outlet,
                    "--upstream",
                    address,
                    "--server-checks-uploads",
                )
                start(calling, *proxy, "in", "--listen", address := inlet, "--peer", outlet)
            addresses.append(address)
        start(calling, *PROGRAMS[library], transport, "drive", *addresses)

        def steps(width: int) -> tuple[list[int], float, float]:
            before, caller = [cpu_us(calling), cpu_us(serving)], calling[-1]
            print(width, milliseconds, file=caller.stdin, flush=True)
            assert caller.stdout and (took := sorted(map(int, caller.stdout.readline().split())))
            return took, (cpu_us(calling) - before[0]) / len(took), (cpu_us(serving) - before[1]) / len(took)

        steps(1)
        (took, *quiet), (_, *busy) = steps(1), steps(BUSY_WIDTH)
    return [took[len(took) // 2], took[len(took) * 99 // 100], sum(quiet), *busy, sum(busy)]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("libraries", nargs="*", default=list(PROGRAMS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--milliseconds", type=int, default=2_000, help="of each phase")
    parser.add_argument("--port", type=int, default=7400, help="the first of 40")
    options = parser.parse_args()
    print("| A step |", " | ".join(FIGURES), "|\n" + "|---" * (1 + len(FIGURES)) + "|")
    with tempfile.TemporaryDirectory() as scratch:
        use_new_key(Path(scratch))
        for library in options.libraries:
            runs = [
                [measure(library, it, options.port, options.milliseconds) for it in ("stock", "lanebreak")]
                for _ in range(options.runs)
            ]
            for name, results in zip(["over HTTP/2", "over Lanebreak"], zip(*runs, strict=True), strict=True):
                medians = (f"{statistics.median(it):.0f}" for it in zip(*results, strict=True))
                print(f"| {library} {name} |", " | ".join(medians), "|")
            ratios = [[ours / stock for stock, ours in zip(*run, strict=True)] for run in runs]
            cells = (
                f"{statistics.median(it):.2f} ({min(it):.2f} to {max(it):.2f})"
                for it in zip(*ratios, strict=True)
            )
            print("| The ratio |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
