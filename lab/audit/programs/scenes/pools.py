"""Named servers that draw their addresses from one small pool."""

import signal
import time
from pathlib import Path

from record import Entry
from stage import PORT

from scenes.quarters import at_once

HOSTS = [f"kv-{nth}" for nth in range(5)]
STOPS = [("drain", signal.SIGTERM), ("kill", signal.SIGKILL)]
OWN_FILES = 'for it in hosts nsswitch.conf resolv.conf; do mount --bind $it /etc/$it || exit; done; exec "$@"'


def publish(places):
    """The file keeps its length, so a lookup never finds it empty."""
    with open("hosts", "r+") as hosts:
        hosts.write("".join(f"{host.ip} {name}\n" for name, host in places.items()).ljust(200, "\n"))


class Pool:
    """Five names share four addresses, and two callers look them up in `source`."""

    def __init__(self, stage, source):
        self.stage, self.places, self.nodes = stage, {}, {}
        self.hosts, resolver = [stage.host() for _ in range(4)], stage.host()
        Path("hosts").touch()
        Path("resolver").touch()
        Path("nsswitch.conf").write_text(f"hosts: {source}\n")
        Path("resolv.conf").write_text(f"nameserver {resolver.ip}\noptions timeout:1 attempts:1\n")
        if source == "dns":
            self.resolver = stage.python("resolver", resolver, "pools.name_server", is_server=True)
        self.fill()
        # The last caller often makes no call while a server is down.
        for nth, rest in enumerate([0.01, 1]):
            under = ["unshare", "--mount", "sh", "-c", OWN_FILES, "sh"]
            stage.python(
                f"caller{nth}", stage.host(), "pools", under=under, hosts=HOSTS, port=PORT, rest=rest
            )

    def fill(self):
        free = [it for it in self.hosts if it not in self.places.values()]
        names = self.stage.rng.sample([it for it in HOSTS if it not in self.places], len(free))
        self.places.update(zip(names, free, strict=True))
        publish(self.places)
        at_once(self.start, names)

    def start(self, name):
        host = self.places[name]
        node = self.stage.python(name, host, "pools.member", is_server=True, address=f"{host.ip}:{PORT}")
        self.nodes[name] = node, Entry("listed", name=name)

    def replace(self, how, number):
        def stop(name):
            node, listed = self.nodes.pop(name)
            listed.end()
            with self.stage.fault(how, node):
                node.stop(number)
            self.stage.nodes.remove(node)
            del self.places[name]

        rng = self.stage.rng
        at_once(stop, rng.sample(sorted(self.places), rng.choice([2, 3])))
        if rng.random() < 0.5:
            publish(self.places)
        self.fill()


def pools(stage):
    """Five names share four addresses. Two or three servers stop together, and other names may get their addresses."""
    pool = Pool(stage, "files")
    stage.inflict(*[(pool.replace, *stop) for stop in STOPS] * 8, calm=(0.3, 1.5))
    stage.finish()


def resolvers(stage):
    """The same by DNS, whose server fails, is slow or is silent while the addresses change hands."""

    def replace_while(mode, *stop):
        with stage.fault(mode, pool.resolver):
            Path("resolver").write_text(mode)
            pool.replace(*stop)
            time.sleep(1.5)
            Path("resolver").write_text("")

    pool = Pool(stage, "dns")
    outages = [(replace_while, mode, *stop) for mode in ("fails", "slow", "silent") for stop in STOPS]
    stage.inflict(*outages * 2, *[(pool.replace, *stop) for stop in STOPS], calm=(0.3, 5))
    stage.finish()
