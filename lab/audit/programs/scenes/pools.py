"""Named servers that draw their addresses from one small pool."""

import signal
from pathlib import Path

from stage import PORT

from scenes.quarters import at_once

HOSTS = [f"kv-{nth}" for nth in range(5)]
OWN_FILES = 'mount --bind hosts /etc/hosts && mount --bind nsswitch /etc/nsswitch.conf && exec "$@"'


def publish(places):
    """The file keeps its length, so a lookup never finds it empty."""
    with open("hosts", "r+") as hosts:
        hosts.write("".join(f"{host.ip} {name}\n" for name, host in places.items()).ljust(200, "\n"))


def pools(stage):
    """Five names share four addresses. Two or three servers stop together, and other names may get their addresses."""

    def fill():
        free = [it for it in pool if it not in places.values()]
        names = stage.rng.sample([it for it in HOSTS if it not in places], len(free))
        places.update(zip(names, free, strict=True))
        publish(places)
        at_once(start, names)

    def start(name):
        address = f"{places[name].ip}:{PORT}"
        nodes[name] = stage.python(name, places[name], "services.member", is_server=True, address=address)

    def replace(how, number):
        def stop(name):
            with stage.fault(how, nodes[name]):
                nodes[name].stop(number)
            stage.nodes.remove(nodes.pop(name))
            del places[name]

        at_once(stop, stage.rng.sample(sorted(places), stage.rng.choice([2, 3])))
        if stage.rng.random() < 0.5:
            publish(places)
        fill()

    Path("hosts").touch()
    Path("nsswitch").write_text("hosts: files\n")
    pool, places, nodes = [stage.host() for _ in range(4)], {}, {}
    fill()
    # The last caller often makes no call while a server is down.
    for nth, rest in enumerate([0.01, 1]):
        under = ["unshare", "--mount", "sh", "-c", OWN_FILES, "sh"]
        stage.python(f"caller{nth}", stage.host(), "pools", under=under, hosts=HOSTS, port=PORT, rest=rest)
    stage.inflict(
        *[(replace, "drain", signal.SIGTERM), (replace, "kill", signal.SIGKILL)] * 8, calm=(0.3, 1.5)
    )
    stage.finish()
