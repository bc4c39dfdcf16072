#!/usr/bin/env python3
"""Runs real processes under load and faults, and checks their record against docs/promises.md."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import check
from cluster import CLI, CLIENTS, LAYERS, NATIVE, NATIVE_LAYERS, PYTHON, ROOT, Cluster


def prepare(layers):
    subprocess.run(
        "cargo build --release -p lanebreak-blackbox -p lanebreak-lab".split(), cwd=ROOT, check=True
    )
    if set(layers) - set(NATIVE_LAYERS):
        subprocess.run([sys.executable, "-m", "venv", ROOT / "target/audit-venv"], check=True)
        subprocess.run([PYTHON, "-m", "pip", "install", "--quiet", ROOT, "grpcio"], check=True)


def play_scenes():
    """In namespaces of their own, where the scenes are the only name server."""
    with tempfile.NamedTemporaryFile("w", buffering=1) as resolver:
        resolver.write("nameserver 127.0.0.1\n")
        script = 'ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$1" scenes'
        return subprocess.run(["unshare", "-Urnm", "sh", "-c", script, resolver.name, NATIVE]).returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "layers", nargs="*", default=LAYERS, help=f"any of {', '.join(LAYERS)}; all by default"
    )
    parser.add_argument("--seconds", type=float, default=30, help="of faults, for each layer")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, default=ROOT / "runs/audit")
    parser.add_argument("--no-build", action="store_true")
    arguments = parser.parse_args()

    if not arguments.no_build:
        prepare(arguments.layers)
    kept = "tuned-named" not in arguments.layers or play_scenes()
    for layer, script in ("python", "edges.py"), ("python", "probes.py"), ("grpc", "grpc_edges.py"):
        kept &= (
            layer not in arguments.layers or subprocess.run([PYTHON, CLIENTS / script, CLI]).returncode == 0
        )
    for layer in arguments.layers:
        out = arguments.out / f"{layer}-{arguments.seed}"
        with Cluster(layer, arguments.seed, out) as cluster:
            cluster.run(arguments.seconds)
        kept &= check.report(out)
    sys.exit(0 if kept else 1)


if __name__ == "__main__":
    main()
