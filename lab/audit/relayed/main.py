"""Plays the layers, judges their records, and prints a verdict for each promise. `run` starts this."""

import argparse
import os
import subprocess
import sys
import tempfile
import traceback

import check
from cluster import CLI, CLIENTS, LAYERS, NATIVE, PYTHON, WORK, Cluster
from promises import JUDGED_BY

BROKEN, CANNOT_RUN = 1, 2
# Scenes without load, each with the layer that it goes with.
SCRIPTS = [("python", "edges.py"), ("python", "probes.py"), ("grpc", "grpc_edges.py")]


def play_scenes():
    """In namespaces of their own, where the scenes are the only name server."""
    with tempfile.NamedTemporaryFile("w", buffering=1) as resolver:
        resolver.write("nameserver 127.0.0.1\n")
        script = 'ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$1" scenes'
        return subprocess.run(["unshare", "-Urnm", "sh", "-c", script, resolver.name, NATIVE]).returncode == 0


def play_without_load(layers):
    """The names of those that failed."""
    failed = ["scenes"] if "tuned-named" in layers and not play_scenes() else []
    for layer, script in SCRIPTS:
        if layer in layers and subprocess.run([PYTHON, CLIENTS / script, CLI]).returncode:
            failed.append(script)
    return failed


def report(layers):
    """`layers` says for each layer, and each rule that had something to judge there, whether that was broken."""
    held = []
    for promise, rules in JUDGED_BY.items():
        verdicts = {
            f"{rule} in {layer}": is_broken
            for layer, judged in layers.items()
            for rule, is_broken in judged.items()
            if rule in rules
        }
        if broken := [where for where, is_broken in verdicts.items() if is_broken]:
            print(f"{promise} is BROKEN, by {', '.join(broken)}")
        elif verdicts:
            held.append(promise)
    print("Held:", *held)


def main():
    parser = argparse.ArgumentParser("run", epilog=f"layers: {', '.join(LAYERS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=30, help="of faults, for each layer")
    parser.add_argument("--judge", action="store_true", help="only judge again what this seed left")
    parser.add_argument("layers", nargs="*", metavar="LAYER", default=LAYERS)
    options = parser.parse_intermixed_args()
    if set(options.layers) - set(LAYERS):
        parser.error("no such layer. Try --help")
    os.environ["PYTHONPATH"] = str(WORK / "python")
    failed, verdicts = [] if options.judge else play_without_load(options.layers), {}
    for layer in options.layers:
        out = WORK / f"relayed/records/seed-{options.seed}/{layer}"
        if not options.judge:
            with Cluster(layer, options.seed, out) as cluster:
                cluster.run(options.seconds)
        if out.exists():
            is_kept, verdicts[layer] = check.report(out)
            failed += [layer] * (not is_kept)
            sys.stdout.flush()
    report(verdicts)
    if failed:
        print("FAILED:", *failed)
    return BROKEN if failed else 0 if verdicts else CANNOT_RUN


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(CANNOT_RUN)
