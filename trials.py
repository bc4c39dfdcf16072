#!/usr/bin/env python3
"""trials.py ROW RUNS VARIANT...: a variant is switches joined by commas, and may begin with a transport. TR traces the scheduler."""
import bisect, json, os, re, statistics, subprocess, sys, tempfile
from collections import Counter, defaultdict

def analyse(data, log, long_us):
    text = subprocess.run(["perf", "script", "-i", data, "--ns", "-F", "pid,tid,cpu,time,event,trace"], capture_output=True, text=True).stdout
    rows = json.load(open(log))
    head = re.compile(r"\s*(-?\d+)/(-?\d+)\s+\[(\d+)\]\s+(\d+)\.(\d+):\s+sched:(\w+): (.*)")
    switch = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
    name, process, woke, state, spells, cores, used = {}, {}, {}, {}, defaultdict(list), defaultdict(list), defaultdict(Counter)
    for line in text.splitlines():
        found = head.match(line)
        if not found: continue
        pid, tid, cpu, at = int(found[1]), int(found[2]), int(found[3]), int(found[4] + found[5])
        process[tid] = pid
        if found[6] == "sched_waking":
            woke[int(re.search(r" pid=(\d+)", found[7])[1])] = (at, tid)
        else:
            a, old, how, b, new = switch.match(found[7]).groups()
            old, new = int(old), int(new)
            name[old], name[new], state[old] = a, b, (how, at)
            if how[0] == "R": woke[old] = (at, old)
            cores[cpu].append((at, new))
            used[pid][cpu] += 1
            if new: spells[new].append((at, *woke.pop(new, (at, 0)), cpu, *state.get(new, ("S", 0))))
    caller = process[rows[0][4]]
    def role(tid):
        if not tid: return "idle"
        short = re.sub(r"[-/ ]?\d.*", "", name.get(tid, "?")).replace("lb-", "")
        short = "w" if short.startswith("tokio") else short[:4]
        return short.upper() if process.get(tid) == caller else short
    def behind(cpu, a, b):
        times, core = Counter(), cores[cpu]
        nth = max(bisect.bisect(core, (a, 1 << 30)) - 1, 0)
        while nth + 1 < len(core) and core[nth][0] < b:
            times[role(core[nth][1])] += min(b, core[nth + 1][0]) - max(a, core[nth][0])
            nth += 1
        return times
    def path(step):
        _, issued, began, at, _, tid = step
        parts = Counter()
        while at > issued:
            nth = bisect.bisect(spells[tid], (at,)) - 1
            if nth < 0: parts["timer"] += at - issued; break
            start, ready, waker, cpu, how, slept = spells[tid][nth]
            parts[role(tid)] += at - max(start, issued)
            if start > issued:
                for other, time in behind(cpu, max(ready, issued), start).items():
                    parts[role(tid) + ("!" if waker == tid else "<") + other] += time
            if how[0] == "D" and ready > issued:
                parts[role(tid) + ":D"] += ready - max(slept, issued)
                ready, waker = slept, tid
            at, tid = min(ready, start), waker
        return parts
    steps = sorted(row for row in rows if row[0])
    shards = [row for row in rows if not row[0]]
    a, b = min(it[1] for it in shards), max(it[3] for it in shards)
    for phase, (x, y) in [("quiet", (a - 10**9, a)), ("flood", (a, b))]:
        own = sorted((it for it in steps if x <= it[1] < y), key=lambda it: it[3] - it[1])
        n = len(own)
        for label, part in [("mid", own[n * 4 // 10 : n * 6 // 10]), ("slow", own[-n // 40 :])]:
            parts = sum(map(path, part), Counter())
            mean = lambda i, j: sum(it[j] - it[i] for it in part) // len(part) // 1000
            print(f" {phase} {label} {mean(1, 3)} start {mean(1, 2)}:", *(f"{k} {v // len(part) // 1000}" for k, v in parts.most_common(11)))
        print("  at ms", *sorted((it[1] - x) // 10**6 for it in own[-12:]))
        waits, sums = Counter(), Counter()
        for tid, own in list(spells.items()):
            if role(tid).lower() not in ("w", "expr"): continue
            for start, ready, waker, cpu, how, slept in own:
                if not x <= start < y: continue
                if start - ready > long_us * 1000:
                    other = behind(cpu, ready, start).most_common(1)[0][0]
                    free = any(behind(it, ready, ready + 1)["idle"] for it, count in used[process[tid]].items() if count > 100 and it != cpu)
                    key = role(tid) + ("!" if waker == tid else "<") + other + "*" * free
                    waits[key] += 1; sums[key] += start - ready
                if how[0] == "D" and ready - slept > long_us * 1000:
                    key = role(tid) + ":D:" + role(waker)
                    waits[key] += 1; sums[key] += ready - slept
        print("  waits", *(f"{k} {waits[k]}x{v // waits[k] // 1000}" for k, v in sums.most_common(9)))

row, runs, *variants = sys.argv[1:]
if row.startswith("mixes:"):
    import random
    factors = variants
    variants = [",".join(it for it in factors if random.random() < 0.5) or "base" for _ in range(997)]
if row[:6] in ("turns:", "mixes:"):
    times, steals, n = defaultdict(list), [], len(variants)
    for run in range(int(runs)):
        with tempfile.TemporaryDirectory() as out:
            command = ["target/release/lanebreak", "figures", *row[6:].split(), "--seed", str(500 + run), "--out", out, "--transports", "lanebreak"]
            text = subprocess.run(command, env=os.environ | {"TURNS": " ".join(variants), "STEPLOG": out + "/steps"}, capture_output=True, text=True).stderr
            steals += re.findall(r"steal ([\d.]+)", text)
            rows = json.load(open(out + "/steps"))
            flood = {ms for it in rows if not it[0] for ms in range(it[1] // 10**6, it[3] // 10**6)}
            for it in rows:
                turn, ms = divmod(it[1] // 10**6, 40)
                if it[0] and 2 <= ms < 39: times[(turn + turn // n) % n, it[1] // 10**6 in flood].append((turn, (it[3] - it[1]) // 1000))
    print(row, "steal", *steals, "; quiet | flood: P50 P90 P99 median-of-turns-max")
    for nth, variant in enumerate(variants):
        def cell(own):
            own = sorted(own, key=lambda it: it[1]) or [(0, 0)]
            return " ".join(str(own[len(own) * p // 100][1]) for p in (50, 90, 99)) + f" m{statistics.median_low(dict(own).values())}"
        if row[0] == "t": print(cell(times[nth, False]), "|", cell(times[nth, True]), variant, flush=True)
    for given in [[], *(it.split(",") for it in os.environ.get("GIVEN", "").split())] * (row[0] == "m"):
        print("given", given, "off>on")
        for factor in factors:
            if factor in given: continue
            def of(on, flood):
                return cell([it for nth, variant in enumerate(variants) if (factor in variant.split(",")) == on and set(given) <= set(variant.split(",")) for it in times[nth, flood]]).replace("m", "").split()
            print(factor, *(f"{a}>{b}" for a, b in zip(of(False, True), of(True, True))), "q", of(False, False)[3] + ">" + of(True, False)[3])
    sys.exit()
names = ["quiet P50", "quiet P99", "flood P50", "flood P99", "goodput", "CPU a step", "failed", "steal"]
results = defaultdict(list)
for run in range(int(runs)):
    for variant in variants:
        switches = dict((it + "=1").split("=")[:2] for it in variant.split(","))
        with tempfile.TemporaryDirectory() as out:
            transport = variant.split(",")[0] if variant.startswith("tcp") else "lanebreak"
            command = [switches.get("LB", "target/release/lanebreak"), "figures", row, "--quick", "--seed", str(int(os.environ.get("SEED", 400)) + run), "--out", out, "--transports", transport]
            if "TR" in switches:
                own = ",".join(map(str, os.sched_getaffinity(0)))
                command = f"perf record -q -m 2048 -k monotonic -C {own} -e sched:sched_switch -e sched:sched_waking -o {out}/perf --".split() + command
                switches["STEPLOG"] = out + "/steps"
            text = subprocess.run(command, env=os.environ | switches | {"TURNS": variant}, capture_output=True, text=True).stderr
            results[variant].append([float((re.findall(name + r" ([\d.]+)", text) or [0])[0]) for name in names])
            if "TR" in switches:
                print(row, variant, *(f"{it:g}" for it in results.pop(variant)[0]))
                try: analyse(out + "/perf", out + "/steps", 4500 if row == "busy" else 250)
                except Exception as error: print(repr(error), text[-300:])
for variant, own in results.items():
    print(row, variant, *(f"{statistics.median(it):g}" for it in zip(*own)), "|", *(f"{it[3] / 1000:.1f}" if it[3] else it[4] for it in own), flush=True)
