#!/usr/bin/env python3
"""Screens many constants at once: sweep.py BENCH SECONDS FAMILY[*WEIGHT],... NAME=A/B ...

Each fresh seed runs twice, with a random half of the changes and with the other half. Least squares then gives each
change's effect, in percent, on errors (E), unknown outcomes (U), shed calls (D), the longest stall (S) and step P99 (P).
"""
import collections, json, math, os, random, subprocess, sys, threading, time

bench, seconds, families, *specs = sys.argv[1:]
weights = {f.split("*")[0]: float((f + "*1").split("*")[1]) for f in families.split(",")}
specs = [s.split("=") for s in specs]
fixed = {"K_" + k: v for k, v in specs if "/" not in v}
knobs = [(k, v.split("/")) for k, v in specs if "/" in v]
spent, rows, end = dict.fromkeys(weights, 0.0), collections.defaultdict(list), time.time() + float(seconds)
CASES = "deep-400 deep-800 shallow-400 shallow-800 packets-800 shallow-burst deep-burst overload-shallow-2 overload-deep-2".split()

def run(load, bits):
    env = {**fixed, "RAYON_NUM_THREADS": "1", **{"K_" + k: v[b] for (k, v), b in zip(knobs, bits)}}
    if load.startswith("strict"):
        env["K_STRICT"], load = "1", load.replace("strict", "storms")
    c = json.loads(subprocess.run([bench, load], env=env, capture_output=True, timeout=end + 10 - time.time()).stdout)
    return c["is_rare"], [math.log(x) for x in (c["errors"] + c["bystanders"] + 10, c["unknown"] + 10, c["shed"] + 10, c["stall_ms"] + 50, c["step_p99_us"] + 1)]

def work():
    while time.time() < end:
        family = min(spent, key=lambda f: spent[f] / weights[f])
        spent[family] += 3
        began, bits = time.time(), [random.getrandbits(1) for _ in knobs]
        load = f"{family}{'/' + random.choice(CASES) if family == 'recovery' else ''}:{random.randrange(1000, 900000)}"
        try:
            (rare, a), (_, b) = run(load, bits), run(load, [1 - x for x in bits])
            rows["~" * rare + family.split("/")[-1][:5]].append(([2 * x - 1 for x in bits], [x - y for x, y in zip(a, b)]))
        except subprocess.TimeoutExpired:
            pass
        except ValueError:
            print("FAILED", load)
        spent[family] += time.time() - began - 3

threads = [threading.Thread(target=work) for _ in range(int(os.environ.get("JOBS", 32)))]
[t.start() for t in threads]
[t.join() for t in threads]
found = collections.defaultdict(lambda: collections.defaultdict(str))
for family, data in sorted(rows.items()):
    for m, letter in enumerate("EUDSP" if len(data) > len(knobs) + 15 else ""):
        rest, effects = [d[m] for _, d in data], [0.0] * len(knobs)
        for _ in range(12):
            for j in range(len(knobs)):
                step = sum(r * s[j] for r, (s, _) in zip(rest, data)) / len(data)
                effects[j] += step
                rest = [r - step * s[j] for r, (s, _) in zip(rest, data)]
        error = math.sqrt(sum(r * r for r in rest)) / (len(data) - len(knobs))
        for j, effect in enumerate(effects):
            if abs(effect) > max(2.3 * error, 0.015):
                found[j][family] += f"{letter}{100 * math.expm1(effect):+.0f}"
print({f: len(d) for f, d in rows.items()})
for j, (k, v) in enumerate(knobs):
    print(f"{k}={v[1]}:", *(f"{f} {t}" for f, t in found[j].items()))
