#!/usr/bin/env python3
"""trials.py ROW VARIANT...: one run of each variant, which is switches joined by commas, or a transport."""
import os, re, subprocess, sys, tempfile
row, *variants = sys.argv[1:]
for variant in variants:
    is_rival = variant.startswith("tcp")
    switches = dict((it + "=1").split("=")[:2] for it in variant.split(","))
    with tempfile.TemporaryDirectory() as out:
        command = [os.environ.get("LB", "target/release/lanebreak"), "figures", row, "--quick", "--out", out, "--transports", variant if is_rival else "lanebreak"]
        text = subprocess.run(command, env=os.environ | switches, capture_output=True, text=True).stderr
    names = ["quiet P50", "quiet P99", "flood P50", "flood P99", "goodput", "CPU a step", "failed"]
    print(variant, *(found for name in names for found in re.findall(name + r" ([\d.]+)", text)), flush=True)
    if "TR" in switches:
        import json
        rows = json.load(open(tempfile.gettempdir() + "/stages.json"))
        rows = sorted((it for first in [min(rows)[0]] for it in rows if it[0] > first + 1500), key=lambda it: it[1])
        slow = rows[-len(rows) // 100 :]
        means = lambda part: " ".join(str(sum(column) // len(part)) for column in list(zip(*part))[1:])
        print("  at", sorted(slow)[len(slow) // 2][0] - min(rows)[0], "slow", means(slow), "| spells", len({it[0] // 30 for it in slow}), flush=True)
