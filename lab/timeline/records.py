"""What the lab recorded of a run whose steps and shards are all made by host 0. Times are in nanoseconds."""

import csv
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

CALLER = 0
NEVER = 1 << 62


@dataclass
class Share:
    """The calls of one step to one server."""

    request_bytes: int = 0
    handled: int = 0  # When the last handler began, on the server's clock.


@dataclass
class Step:
    issued: int
    ended: int = 0
    shares: dict[int, Share] = field(default_factory=lambda: defaultdict(Share))

    @property
    def took(self) -> int:
        return self.ended - self.issued


@dataclass
class Wave:
    issued: int
    size: int = 0
    ends: list[int] = field(default_factory=list)


def rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open() as file:
        yield from csv.DictReader(file)


class Run:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.topology = json.loads((folder / "topology.json").read_text())
        self.report = json.loads((folder / "report.json").read_text())
        handled = {int(it["row"]): int(it["at_ns"]) for it in rows(folder / "executions.csv")}
        steps: dict[str, Step] = {}
        waves: dict[str, Wave] = {}
        for row, call in zip(rows(folder / "trace.csv"), rows(folder / "calls.csv"), strict=True):
            issued, ended = (
                int(call["issued_ns"]),
                int(call["ended_ns"]) if call["outcome"] == "ok" else NEVER,
            )
            sizes = int(row["request_bytes"]), int(row["response_bytes"])
            if row["step"]:
                step = steps.setdefault(row["step"], Step(issued))
                step.ended = max(step.ended, ended)
                share = step.shares[int(row["dst"])]
                share.request_bytes += sizes[0]
                share.handled = max(share.handled, handled.get(int(call["row"]), NEVER))
            else:
                wave = waves.setdefault(row["start_us"], Wave(issued))
                wave.size += max(sizes)
                wave.ends.append(ended)
        self.steps, self.waves = list(steps.values()), list(waves.values())
        spans = [(wave.issued, max(end for end in [0, *wave.ends] if end < NEVER)) for wave in self.waves]
        self.flood = [step for step in self.steps if any(a <= step.issued <= b for a, b in spans)]
        phases = [it for it in rows(folder / "phases.csv") if it["phase"] == "quiet"]
        spans = [(int(float(it["start_us"]) * 1000), int(float(it["end_us"]) * 1000)) for it in phases]
        self.quiet = [step for step in self.steps if any(a <= step.issued < b for a, b in spans)]

    def align_clocks(self) -> None:
        """Moves each server's times onto the caller's clock, as NTP does: its quickest ways out and back are alike."""
        for server in {server for step in self.steps for server in step.shares}:
            steps = [step for step in self.steps if server in step.shares and step.ended < NEVER]
            # A clock that is behind reads zero until the trace has begun there.
            timed = [step for step in steps if step.shares[server].handled > 0]
            out = min((step.shares[server].handled - step.issued for step in timed), default=0)
            back = min((step.ended - step.shares[server].handled for step in timed), default=0)
            for step in steps:
                step.shares[server].handled -= (out - back) // 2
