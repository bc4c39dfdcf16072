"""The part of the audit that calls through a relay, on loopback. Its scenes are its layers, and one without load."""

import json
import os
import subprocess
from pathlib import Path

import check
from cluster import CLI, CLIENTS, NATIVE, PYTHON, WORK, Cluster
from promises import JUDGED_BY

FAULT_SECONDS = 30
SCENES = {
    "rust": "Six hosts with default settings, through every fault of hosts and packets.",
    "paths": "`rust`, with the first path of every other host cut from the start, which excuses no error.",
    "tuned": "Several threads a lane, mixed MTUs, deferred handlers and lent buffers. An outsider copies hellos and forges resets.",
    "tuned-surge": "`tuned`, with floods amid its calls and faults.",
    "tuned-rolling": "`tuned`, with no fault but that hosts drain, close and are replaced.",
    "tuned-named": "`tuned`, calling by thousands of names.",
    "python": "Four Python hosts, through the faults of `rust`.",
    "grpc": "grpcio through both proxies, and those faults.",
    "cache": "Three cache commands, and those faults.",
    "overload": "Floods of 40 calls of 32 MB at one host, with no faults.",
    "stated-overload": "The same, at a host that states a link rate of 2 Gbit/s.",
    "tuned-overload": "The same floods, with the settings of `tuned`.",
    "unloaded": "Single cases without load, in Rust, Python and gRPC, most with a slow name server.",
}


def play(layer, seed, seconds, out):
    os.environ["PYTHONPATH"] = str(WORK / "python")
    if layer == "unloaded":
        return play_without_load(out)
    with Cluster(layer, seed, out) as cluster:
        cluster.run(seconds or FAULT_SECONDS)


def play_without_load(out):
    """Each program judges itself. The Rust one is also the only name server."""
    Path("resolver").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", "resolver", "/etc/resolv.conf"], check=True)
    scripts = {it: [PYTHON, CLIENTS / it, CLI] for it in ("edges.py", "probes.py", "grpc_edges.py")}
    results = {}
    for name, command in ({"src/scenes": [NATIVE, "scenes"]} | scripts).items():
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        results[name] = done.returncode, done.stdout
    (out / "results.json").write_text(json.dumps(results))


def promises(rule, _layer):
    return [promise for promise, rules in JUDGED_BY.items() if rule in rules]


def judge(out):
    if out.name != "unloaded":
        return check.judge(out)
    results = json.loads((out / "results.json").read_text())
    figures = [line for _, said in results.values() for line in said.splitlines()]
    return dict(figures=figures), {
        name: (1, [f"it exited with {status}"] * bool(status), "spoiling caught" in said)
        for name, (status, said) in results.items()
    }
