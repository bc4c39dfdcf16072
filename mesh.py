#!/usr/bin/env python3
"""mesh.py RATE VARIANT...: one run of the crowded mesh for each variant."""
import collections, os, re, subprocess, sys
rate, *variants = sys.argv[1:]
for variant in variants:
    env = os.environ | dict((it + "=1").split("=")[:2] for it in variant.split(","))
    command = [env.get("LB", "target/release/lanebreak"), "mesh", *env.get("LOAD", "crowded").split(), "--rate", rate + "000", "--milliseconds", env.get("MS", "3000"), "--counters", "--transport", "tcp" if variant == "tcp" else "lanebreak"]
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    counts = re.findall(r"(probes|retransmits|kdrops|sends|tasks|bgreads|bgwakes|hellos)\w* ([1-9]\d*)", done.stdout)
    errors = collections.Counter(re.findall("unknown|present load|ran out", done.stderr))
    print(rate, variant, *done.stdout.splitlines()[2].split()[2:8], *(a[:3] + b for a, b in counts), *(f"{a[:3]}:{b}" for a, b in errors.items()), flush=True)
    hosts = sorted(re.findall("HOST (.*)", done.stderr), key=lambda it: int(it.split()[0]))
    for line in hosts[::12] + hosts[-2:]:
        print("   ", line)
