"""Scenes of what an operator does."""

import os
import time
from pathlib import Path

from record import Entry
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


def roles(stage):
    """Callers of five roles try every method of two servers with a policy. Keys are removed and put back, and the servers fail."""
    keys = {role: stage.rng.randbytes(32).hex() for role in ("router", "engine", "admin", "weights", "")}
    hosts = {"one": stage.host(), "two": stage.host()}
    servers = {name: f"{host.ip}:{PORT}" for name, host in hosts.items()}

    def write(name, without=None):
        Path("keys.new").write_text(
            "".join(f"{role} {key}\n" for role, key in keys.items() if role != without)
        )
        os.rename("keys.new", f"{name}.keys")

    def remove(node, role, meanwhile=lambda _: None):
        write(node.name, without=role)
        removal = Entry("removal", target=node.name, caller=role)
        meanwhile(node)
        time.sleep(3)
        removal.end()
        write(node.name)

    for name in servers:
        write(name)
    one, two = (
        stage.python(
            name, host, "roles.server", is_server=True, address=servers[name], key_file=f"{name}.keys"
        )
        for name, host in hosts.items()
    )
    for role in "router", "engine", "admin", "":
        # The name that a caller gives its own key must not count.
        stage.python(
            role or "nameless",
            stage.host(),
            "roles.caller",
            key=f"admin {keys[role]}",
            servers=servers,
            roles=dict.fromkeys(servers, role or None),
        )
    both = f"admin {keys['admin']}\nweights {keys['weights']}"
    stage.python(
        "both",
        stage.host(),
        "roles.caller",
        key=both,
        servers=servers,
        roles=dict(one="admin", two="weights"),
        call_as=["weights", "two"],
    )
    stage.inflict(
        *[(remove, one, "router"), (remove, two, "engine", stage.kill), (remove, one, "engine", stage.pause)],
        *[(stage.kill, two), (stage.drain, one), (stage.cut, two), (stage.lose, two)],
        calm=(1, 2),
    )
    stage.finish()


def watching(stage):
    """Readiness; a file of members that is spoilt; a slow step and its metrics; what idle and polling servers cost."""
    stage.wait(
        *[
            stage.python(case, stage.host(), f"watching.{case}")
            for case in ("readiness", "members", "slow_steps")
        ],
        patience=30,
    )
    plain, (_, address) = serve(stage, "plain", "served")
    host = stage.host()
    polling = stage.python(
        "polling", host, "watching.echo", is_server=True, address=f"{host.ip}:{PORT}", polling="busy"
    )
    servers = dict(plain=[address, plain.process.pid], polling=[f"{host.ip}:{PORT}", polling.process.pid])
    stage.python("costs", stage.host(), "watching.costs", **servers)
    stage.finish(patience=30)
