"""Scenes of transfers: `serve` and `cp` as commands, and Python's transfers."""

import os
import signal
import time
from pathlib import Path

from network import sh
from nodes.cp import look
from record import Entry, note, now
from stage import LONG_SECONDS, PORT, slow_syncs, slowed

NAMES = ["a", "b", "deep/down/c"]


def serve(stage, name, folder, *options, mbps=None, **how):
    """The node, and what a client needs to know of it."""
    os.makedirs(folder, exist_ok=True)
    host = stage.host(mbps)
    address = f"{host.ip}:{PORT}"
    return stage.command(name, host, "serve", folder, "--listen", address, *options, **how), (name, address)


def usual_faults(stage, node):
    return [
        (stage.kill, node),
        (stage.kill, node, LONG_SECONDS),
        (stage.pause, node),
        (stage.cut, node),
        (stage.lose, node, 1),
    ]


def copies(stage):
    """Rival runs of `cp`, some killed or cancelled, to a `serve` whose log has gone."""
    server, peer = serve(stage, "server", "served", "--memory", "64MiB", mbps=1000, has_log=False)
    note("bound", target="server", most_bytes=(4 * 64 + 112) << 20)
    stage.python("watcher", server.host, "cp.watch", folder="served", names=NAMES)
    for number in range(3):
        stage.python(f"client{number}", stage.host(), "cp", servers=dict([peer]), names=NAMES)
    stage.inflict(*usual_faults(stage, server), (stage.drain, server), (stage.hang_up, server), calm=(1, 2))
    stage.finish(patience=40)


def folder(stage):
    """Three servers on one folder, two with slow syncs. Pushes stall, and are overtaken through another."""
    one, first = serve(stage, "one", "served", mbps=800)
    other, second = serve(stage, "other", "served", mbps=800, under=slow_syncs(0.15))
    _, sluggish = serve(stage, "sluggish", "served", under=slow_syncs(1.2))
    servers = dict([first, second])
    stage.python("watcher", one.host, "cp.watch", folder="served", names=NAMES)
    stage.python(
        "staller", stage.host(), "tampering.stalls", servers=servers, sluggish=sluggish, folder="served"
    )
    for number in range(2):
        stage.python(
            f"client{number}", stage.host(), "cp", servers=servers, names=NAMES, most_bytes=4_000_000
        )
    faults = [(stage.kill, one), (stage.kill, other)] * 3 + [
        (stage.pause, one),
        (stage.drain, other),
        (stage.cut, one, 1),
    ]
    stage.inflict(*faults, calm=(1, 2))
    # A server keeps the draft of a dead push for 30 s, and a push at the other waits that out.
    stage.finish(patience=45)


def tampering(stage):
    """Folders are renamed and drafts linked under `cp`, which is also run again, and given names that lead outside."""
    server, peer = serve(stage, "server", "served", mbps=600)
    _, read_only = serve(stage, "read-only", "served", "--read-only")
    stage.python("client", stage.host(), "tampering", server=peer, read_only=read_only, folder="served")
    stage.inflict((stage.kill, server), (stage.pause, server), (stage.lose, server, 1), calm=(2, 3))
    stage.finish()


def thin_disk(name):
    """ext4 on a volume whose pool is full: writes succeed, and their write-back fails. The metadata and journal are backed."""
    image = f"{name}.pool/image"
    sh(
        f"mkdir {name} {name}.pool && mount -t tmpfs -o size=132m pool {name}.pool && head -c 128M /dev/zero > {image}"
    )
    sh(f"mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 {image}")
    sh(f"fallocate -p -o 32M -l 96M {image} && fallocate -l 32M {image}")
    sh(f"cat /dev/zero > {name}.pool/filler; mount -o loop {image} {name}")


def lose_power(disk, names):
    """Mounts a copy of the device as it is, with nothing of the kernel's cache, and reads each name there."""
    begin = now()
    sh(
        f"cp --sparse=always {disk}.pool/image rebooted.image && mkdir -p rebooted && mount -o loop rebooted.image rebooted"
    )
    for name in names:
        look(name, Path("rebooted", name), begin=begin, disk=disk, after_power_loss=True)
    sh("umount rebooted && rm rebooted.image")


def syncs(stage):
    """Write-back fails under a push and a pull, which are run again. Power is lost. File times are whole seconds."""
    sh(
        "truncate -s 100M coarse.image && mkfs.ext4 -q -I 128 coarse.image && mkdir coarse && mount -o loop coarse.image coarse"
    )
    _, coarse = serve(stage, "coarse", "coarse")
    stage.python("racer", stage.host(), "disks.within_a_second", server=coarse)
    thin_disk("served")
    thin_disk("pulled")
    client = stage.host()
    server, peer = serve(stage, "server", "served")

    def run(program, **settings):
        stage.wait(stage.python("client", client, f"disks.{program}", server=peer, **settings), patience=40)

    def copy_twice(disk, program, **settings):
        with stage.fault("full", server):
            run(program, name="weights", **settings)
            os.remove(f"{disk}.pool/filler")
        if stage.rng.random() < 0.5:
            stage.kill(server)
        run(program, name="weights", **settings)
        lose_power(disk, ["weights"])

    copy_twice("served", "push_once", size=40_000_000)
    stage.kill(server)
    copy_twice("pulled", "pull_once", to="pulled/weights", saves=True)
    for number in range(6):
        name = f"step{number}/new/folder/weights"
        run("push_once", name=name, size=stage.rng.randrange(3_000_000))
        with stage.fault("kill", server):
            server.stop(signal.SIGKILL)
            lose_power("served", [name, "weights"])
            server.start()
    stage.stop_load()
    stage.finish()


def blocked(stage):
    """`cp` meets a blocked second port, too small an MTU, a disk that hangs, and a dead push's draft at an idle server."""
    matches, clients = [], []
    for name, match in ("port", f"udp dport {PORT + 1}"), ("mtu", "ip length gt 1400"):
        server, peer = serve(stage, name, "served")
        matches += [f"ip {way} {server.host.ip} {match}" for way in ("saddr", "daddr")]
        clients.append((stage.host(), peer))
    stage.wait(
        stage.python(
            "client", clients[0][0], "disks.push_once", server=clients[0][1], name="old", size=20_000_000
        )
    )
    server, hung = serve(stage, "hung", "served", under=slowed("pwrite64", 100))
    # It cannot be waited for, and ends with the scene's namespace.
    stage.nodes.remove(server)
    Entry("fault", how="block", target="hung")
    stage.python("hung-push", stage.host(), "disks.push_once", server=hung, name="hung", size=20_000_000)
    (_, idle), (_, second) = serve(stage, "idle", "shared", mbps=400), serve(stage, "second", "shared")
    stage.python(
        "heir", stage.host(), "tampering.after_a_dead_push", first=idle, second=second, folder="shared"
    )
    with stage.network.dropping(*matches):
        for host, peer in clients:
            Entry("fault", how="block", target=peer[0])
            stage.python(
                f"{peer[0]}-push", host, "disks.push_once", server=peer, name=peer[0], size=20_000_000
            )
            stage.python(
                f"{peer[0]}-pull", host, "disks.pull_once", server=peer, name="old", to=f"{peer[0]}.copy"
            )
        stage.finish(patience=45)


def python_server(stage, function, mbps):
    os.mkdir("served")
    host = stage.host(mbps)
    addresses = dict(in_folder=f"{host.ip}:{PORT}", in_memory=f"{host.ip}:{PORT + 100}")
    node = stage.python("server", host, f"transfers.{function}", is_server=True, folder="served", **addresses)
    return node, *[("server", address) for address in addresses.values()]


def forks(stage):
    """A Python server is killed and forked anew, while a push and a pull are stalled and a later push is made."""
    server, in_folder, in_memory = python_server(stage, "supervisor", 600)
    host = stage.host()
    stage.python("load", stage.host(100), "transfers.load", server=in_folder, names=NAMES)

    def once(role, **settings):
        return stage.python(role, host, "transfers.once", **settings)

    for number in range(5):
        name = f"round{number}"
        stalled = [once("pusher", server=in_folder, kind="push", name=name, stalls=True)]
        stalled.append(once("puller", server=in_memory, kind="pull", name="own", stalls=True))
        for node in stalled:
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        with stage.fault("kill", server):
            runs = server.log.read_text().count("listening")
            server.signal(signal.SIGUSR1)
            while server.log.read_text().count("listening") == runs:
                time.sleep(0.005)
        stage.wait(once("overtaker", server=in_folder, kind="push", name=name))
        for node in stalled:
            node.signal(signal.SIGCONT)
        stage.wait(*stalled)
        look(name, Path("served", name))
    stage.stop_load()
    stage.finish()


def movers(stage):
    """Python's transfers of every kind. Some wait for a silent server, and some are cancelled, also within a slow sync."""
    server, peer, _ = python_server(stage, "serve", 1000)
    stage.python("watcher", server.host, "cp.watch", folder="served", names=NAMES)
    stage.python("quick", stage.host(), "transfers.load", server=peer, names=NAMES)
    stage.python("syncing", stage.host(), "transfers.load", server=peer, names=NAMES, under=slow_syncs(0.15))
    stage.inflict(*usual_faults(stage, server), calm=(1, 2))
    stage.finish()
