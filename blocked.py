#!/usr/bin/env python3
"""blocked.py ROW RUNS: the uninterruptible sleeps of over 3 ms of the threads that a step needs."""
import re, subprocess, sys, tempfile
from collections import defaultdict
waits = defaultdict(list)
for run in range(int(sys.argv[2])):
    with tempfile.TemporaryDirectory() as out:
        said = subprocess.run(["perf", "record", "-q", "-m", "1024", "-g", "--switch-events", "-e", "sched:sched_switch", "--filter", "prev_state == 2", "-o", out + "/perf", *f"target/release/lanebreak figures {sys.argv[1]} --quick --transports lanebreak --out {out}".split()], capture_output=True, text=True).stderr
        print(*re.findall(r"(?:flood P99|steal) ([\d.]+)", said), end="; ")
        asleep, began = {}, None
        for line in subprocess.run(f"perf script -i {out}/perf --no-inline --show-switch-events -F comm,tid,time,event,ip,sym".split(), capture_output=True, text=True).stdout.splitlines():
            found = re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+): (.*)", line)
            if not found:
                if line.strip(): stack.append(line.split()[1])
            elif "sched_switch" in found[4]:
                stack = []
                asleep[found[2]] = float(found[3]), stack
            elif " IN" in found[4] and found[2] in asleep:
                at, own = asleep.pop(found[2])
                if float(found[3]) - at > 0.003 and found[1][:3] in ("tok", "lb-", "iss"):
                    waits[found[1][:7] + " " + " ".join(it.replace("__x64_sys_", "") for it in own if re.search("^(__x64|rwsem|expand_f|exc_page|__vma|__mutex)", it))].append(f"{run}:{(float(found[3]) - at) * 1000:.0f}")
for key, own in waits.items(): print("\n" + key, len(own), *sorted(own, key=lambda it: -int(it.split(":")[1]))[:8], end="")
print()
