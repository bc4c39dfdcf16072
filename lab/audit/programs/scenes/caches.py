"""Scenes of KV: the cache as a command, and the connector for vLLM."""

import contextlib
import os
import signal
import time
from pathlib import Path

from record import Entry, note
from stage import LONG_SECONDS, PORT

MIB = 1 << 20


def cache(stage, name, mib, *options, **how):
    host = stage.host(2000)
    address = f"{host.ip}:{PORT}"
    # The guide's bound: its values, 64 MiB, and in flight four times its memory for each of two lane threads.
    note("bound", target=name, most_bytes=(mib + 64 + 8 * mib) * MIB)
    return stage.command(
        name,
        host,
        "cache",
        "--listen",
        address,
        "--memory",
        f"{mib}MiB",
        "--lane-threads",
        "2",
        *options,
        **how,
    ), address


def publish(*members):
    Path("members.new").write_text("\n".join(members))
    os.replace("members.new", "members")


def caches(stage):
    """Three `cache` commands under `Cache` and LMCache's connector. A fourth evicts, and a fifth is abused."""
    (one, two, three), addresses = zip(
        *[cache(stage, f"cache{number}", 64, has_log=number > 0) for number in range(3)], strict=False
    )
    servers = dict(zip(addresses, [one.name, two.name, three.name], strict=False))
    for number in range(2):
        stage.python(f"client{number}", stage.host(), "caches", servers=servers)
    stage.python(
        "filler", stage.host(), "caches.evictions", address=cache(stage, "small", 16)[1], capacity=16 * MIB
    )
    abused, address = cache(stage, "abused", 16, "--metrics", "127.0.0.1:9400")
    stage.python("abuser", abused.host, "caches.abuse", address=address, metrics=["127.0.0.1", 9400])
    faults = [
        (stage.hang_up, one),
        (stage.drain, one),
        (stage.kill, two),
        (stage.kill, one, LONG_SECONDS),
        (stage.cut, two),
    ]
    stage.inflict(*faults, (stage.pause, two), (stage.lose, one, 1), calm=(1, 1.5))
    stage.finish()


def connector(stage):
    """A prefill engine of two ranks, and two decoders. Requests wait, abort, and have their parameters altered."""
    os.mkdir("offers")
    host = stage.host(1000)
    prefill = stage.python("prefill", host, "engines.prefill", is_server=True, ip=host.ip)
    decoder = stage.python(
        "decoder0", stage.host(), "engines.decode", tampers=["prompt", "adapter", "blocks"]
    )
    stage.python("decoder1", stage.host(), "engines.decode", tampers=["port"])
    faults = [
        (stage.kill, prefill),
        (stage.kill, prefill, LONG_SECONDS + 1),
        (stage.cut, prefill),
        (stage.pause, prefill),
    ]
    stage.inflict(*faults, (stage.pause, decoder, LONG_SECONDS), calm=(1.5, 2))
    stage.finish(linger=1.5)


def epochs(stage):
    """Three of four caches keep leaving a service and coming back. Its clients hear of that at different times, and all of them fail."""
    nodes, addresses = zip(*[cache(stage, f"cache{number}", 64) for number in range(4)], strict=True)
    servers = {address: node.name for address, node in zip(addresses, nodes, strict=True)}

    def change():
        members = [addresses[0], *stage.rng.sample(addresses[1:], stage.rng.randint(1, 3))]
        for file in stage.rng.sample(["client0", "client1"], 2):
            Path("members.new").write_text("\n".join(members))
            os.replace("members.new", file)
            time.sleep(stage.rng.choice([0, 0.1, 0.8]))
        time.sleep(stage.rng.choice([0.5, 2]))

    def changes_during_a_pause(node):
        with stage.fault("pause", node):
            node.signal(signal.SIGSTOP)
            change()
            change()
            node.signal(signal.SIGCONT)

    change()
    clients = [
        stage.python(name, stage.host(), "caches.follower", servers=servers, members=name)
        for name in ("client0", "client1")
    ]
    pauses = [(changes_during_a_pause, node) for node in (nodes[1], nodes[2], clients[0])]
    stage.inflict(*[(change,)] * 9, *pauses, (stage.kill, nodes[3]), (stage.cut, nodes[2]), calm=(0, 1))
    stage.finish()


def witnesses(stage):
    """Each of two caches leaves a service unawares, and returns just as the other fails. For seconds at a time no client is open."""
    nodes, addresses = zip(*[cache(stage, f"cache{number}", 64) for number in range(2)], strict=True)

    def leave_and_return(leaves, is_witness_killed):
        stays = 1 - leaves
        with stage.fault("pause", nodes[leaves]):
            nodes[leaves].signal(signal.SIGSTOP)
            publish(addresses[stays])
            time.sleep(6)
            if is_witness_killed:
                publish(*addresses)
                stage.kill(nodes[stays])
            with stage.fault("pause", nodes[stays]):
                nodes[stays].signal(signal.SIGSTOP)
                publish(*addresses)
                nodes[leaves].signal(signal.SIGCONT)
                time.sleep(4)
                nodes[stays].signal(signal.SIGCONT)

    publish(*addresses)
    servers = {address: node.name for address, node in zip(addresses, nodes, strict=True)}
    stage.python("client", stage.host(), "caches.visitor", servers=servers, members="members")
    faults = [(leave_and_return, leaves, is_killed) for leaves in (0, 1) for is_killed in (False, True)]
    stage.inflict(*faults, calm=(4, 5))
    stage.finish()


def histories(stage):
    """A service has any of four caches, and at times none of those before. Its clients are busy, idle, paused or new, and at times none runs."""
    nodes, addresses = zip(*[cache(stage, f"cache{number}", 64) for number in range(4)], strict=True)
    servers, guests = dict(zip(addresses, [it.name for it in nodes], strict=True)), stage.host()

    def visit(*members):
        publish(*members)
        stage.wait(
            stage.python("guest", guests, "caches.guest", servers=servers, number=stage.rng.random()),
            patience=60,
        )

    def any_members():
        return stage.rng.sample(addresses, stage.rng.randint(1, 4))

    def away_and_back(is_unseen):
        order, count = stage.rng.sample(addresses, 4), stage.rng.randint(1, 3)
        visit(*order[:count])
        # So that they know nothing of the members.
        for address in order[count:]:
            stage.kill(nodes[addresses.index(address)])
        with paused(stage, resident) if is_unseen else contextlib.nullcontext():
            for members in [order[count:], order[:count]] * 2:
                visit(*members)

    def changes_during_a_pause(node):
        with paused(stage, node):
            visit(*any_members())
            publish(*any_members())

    def steady():
        visit(*(members := any_members()))
        time.sleep(LONG_SECONDS)
        entry = Entry("steady")
        time.sleep(10)
        visit(*members)
        entry.end()

    publish(*addresses)
    resident = stage.python("resident", stage.host(), "caches.resident", servers=servers)
    faults = [(away_and_back, True)] * 3 + [(away_and_back, False), (steady,)] * 2
    faults += [(changes_during_a_pause, node) for node in (nodes[0], nodes[1], resident)]
    stage.inflict(*faults, (stage.kill, nodes[2]), (stage.cut, nodes[3]), (stage.cut, resident), calm=(0, 2))
    stage.finish(patience=30)


@contextlib.contextmanager
def paused(stage, node):
    with stage.fault("pause", node):
        node.signal(signal.SIGSTOP)
        yield
        node.signal(signal.SIGCONT)
