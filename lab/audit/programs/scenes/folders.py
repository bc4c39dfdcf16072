"""Scenes of `cp -r`."""

import subprocess

from record import check, note

from scenes.storage import serve, usual_faults


def sent_bytes(host):
    lines = subprocess.check_output([*host.inside, "cat", "/proc/net/dev"], text=True)
    return int(lines.split("nic:")[1].split()[8])


def checkpoints(stage):
    """A trainer pushes versions, and five hosts pull each together. They and the source fail, and one gives wrong pieces."""
    source, (_, address) = serve(stage, "source", "served", mbps=400)
    stage.python("watcher", source.host, "folders.watch")
    stage.python("trainer", stage.host(), "folders.trainer", address=address)
    stage.python("liar", stage.host(400), "folders.liar", address=address)
    pullers = [
        stage.python(f"puller{nth}", stage.host(mbps), "folders.puller", address=address)
        for nth, mbps in enumerate([400, 400, 400, 100])
    ]
    stage.inflict(
        *usual_faults(stage, source),
        (stage.drain, source),
        (stage.cut, pullers[0]),
        (stage.lose, pullers[1]),
        calm=(2, 3.5),
    )
    stage.finish(patience=45)
    shared = sum(sent_bytes(it.host) for it in pullers)
    note(
        "figure",
        text=f"the source sent {sent_bytes(source.host) / 1e6:.0f} MB, and the pullers {shared / 1e6:.0f} MB",
    )
    check("shared", "that pullers gave each other a whole version or more", True, shared > 42e6)


def trees(stage):
    """Single runs of `cp -r`: odd names, links, taken names, sources that change, full disks and a loss of power."""
    _, (_, address) = serve(stage, "server", "served", mbps=400)
    stage.python("client", stage.host(), "trees", address=address)
    stage.finish(patience=120)
