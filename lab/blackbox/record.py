"""Reads the records of one run, and answers what was being done to a host at a given time."""

import json
from collections import defaultdict
from statistics import mean
from types import SimpleNamespace

from cluster import WEATHER

SHARD_BYTES = 32_000_000


class Event(SimpleNamespace):
    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)
        return None  # A field that was not recorded.


class Record:
    """`calls` has each `send` event, with the events of the same id attached to it."""

    def __init__(self, folder):
        self.events, by_id = defaultdict(list), defaultdict(list)
        for path in folder.glob("*.jsonl"):
            host = int(path.stem.split("-")[0]) if "-" in path.stem else None
            for line in path.read_text().split("\n")[:-1]:
                event = Event(**{"host": host} | json.loads(line))
                self.events[event.event].append(event)
                by_id[event.event, event.id].append(event)
        self.calls = sorted(self.events["send"], key=lambda call: call.t)
        for call in self.calls:
            call.runs = by_id.pop(("run", call.id), [])
            for name in (
                "end",
                "read",
                "cut_short",
                "reply",
                "cancel",
                "timeout",
                "stopped",
                "touched",
                "lent",
                "dropped",
            ):
                setattr(call, name, by_id.get((name, call.id), [None])[0])
            call.outcome = call.end and call.end.outcome
        self.stray_runs = [run for (name, _), runs in by_id.items() if name == "run" for run in runs]
        shards = [call for call in self.calls if call.bytes == SHARD_BYTES]
        self.shards = [(call.t, call.end.t if call.end else call.t + 2) for call in shards]
        self.finish = self.events["finish"][0]
        self.outages = [fault for fault in self.events["fault"] if fault.action not in WEATHER]
        self.weather = [fault for fault in self.events["fault"] if fault.action in WEATHER]
        self.receiver = next((ready for ready in self.events["ready"] if ready.host == 0), None)
        self.floods = [self._flood(fault) for fault in self.outages if fault.action == "flood"]

    def _flood(self, fault):
        """Its calls, the long messages that the relay saw until the next flood, and the relay's capacity."""
        calls = [call for call in self.calls if fault.began <= call.t < fault.t]
        messages = [message for message in self.events["message"] if 0 <= message.first - fault.began < 3]
        before = [gauged for gauged in self.events["capacity"] if gauged.t < fault.t][-1]
        after = [gauged for gauged in self.events["capacity"] if gauged.t >= fault.t][0]
        flood = Event(began=fault.began, calls=calls, messages=messages, receiver=self.receiver)
        flood.relay_packets_per_s = mean([before.packets_per_s, after.packets_per_s])
        return flood

    def outages_of(self, hosts, began, ended, actions=None):
        """A host of None stands for any."""
        faults = _overlapping(self.outages, hosts, began, ended)
        return [fault for fault in faults if actions is None or fault.action in actions]

    def has_weather(self, hosts, began, ended):
        return bool(_overlapping(self.weather, hosts, began, ended))

    def has_shards(self, began, ended):
        return any(since <= ended and until >= began for since, until in self.shards)

    def lateness(self, hosts, began, ended):
        """How long these hosts were ready to run and kept off the processor, by the kernel's count."""
        return sum(late.waited for late in _overlapping(self.events["late"], hosts, began, ended))


def _overlapping(spans, hosts, began, ended):
    return [
        span
        for span in spans
        if span.began <= ended and span.t >= began and (span.host in hosts or None in hosts)
    ]
