"""Scenes of what an operator does."""

import os
import time
from pathlib import Path

from stage import PORT

from scenes.storage import serve

# "Within a second", and a little for a late thread.
FOLLOW_SECONDS = 1.2


def keys(stage):
    """Keys are rotated under `cp`, behind a firewall of two ports. The file is spoilt, and a key is added and taken back."""
    old, new, stray = Path("keys").read_text(), *[stage.rng.randbytes(32).hex() + "\n" for _ in range(2)]
    server, peer = serve(stage, "server", "served", mbps=100)
    host = stage.host()

    def write(text):
        Path("keys.new").write_text(text)
        os.rename("keys.new", "keys")

    def probe(subject, key, is_member):
        stage.wait(
            stage.python(
                "prober",
                host,
                "operator.probe",
                address=peer[1],
                subject=subject,
                key=key,
                is_member=is_member,
            )
        )

    with stage.network.dropping(f"ip daddr {server.host.ip} udp dport != {PORT}-{PORT + 1}"):
        copier = stage.python(
            "copier", stage.host(), "cp", servers=dict([peer]), names=[], most_bytes=8_000_000, signals=False
        )
        steps = (
            (old + new, "followed", new, True),
            (new + old, "followed", old, True),
            (new, "expelled", old, False),
        )
        for text, subject, key, is_member in steps:
            write(text)
            time.sleep(FOLLOW_SECONDS)
            probe(subject, key, is_member)
        stage.stop_load()
        stage.wait(copier)
        write("not a key\n")
        time.sleep(FOLLOW_SECONDS)
        probe("followed", new, True)
        write(new)
        time.sleep(FOLLOW_SECONDS)
        write(new + stray)
        stage.hang_up(server)
        time.sleep(0.05)
        write(new)
        time.sleep(FOLLOW_SECONDS)
        probe("expelled", stray, False)
        stage.wait(stage.python("doctor", host, "operator.doctor", address=peer[1], is_well=True))
    with stage.network.dropping(f"udp dport {PORT + 1}"):
        stage.wait(
            stage.python("doctor", host, "operator.doctor", address=peer[1], is_well=False), patience=30
        )
    stage.finish()
