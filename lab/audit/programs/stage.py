"""The processes of a scene, and the faults that befall them. Every fault and every exit goes in the record."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from network import HarnessError, Network
from record import Entry, note, now

PORT = 7400
START_SECONDS = 20
# Under the 0.9 s that streams ride out, and over the 2 s after which everything gives a peer up.
BRIEF_SECONDS, LONG_SECONDS = 0.7, 3.0


def slowed(calls, seconds):
    """What to start a node under, so that each of those system calls takes that long."""
    delay = f"inject={calls}:delay_enter={int(seconds * 1e6)}"
    return [
        "strace",
        "-D",
        "-f",
        "--seccomp-bpf",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        f"trace={calls}",
        "-e",
        delay,
    ]


def slow_syncs(seconds):
    return slowed("fsync,fdatasync", seconds)


class Node:
    def __init__(self, name, host, words, is_server, has_log=True):
        self.name, self.host, self.words, self.is_server, self.has_log = name, host, words, is_server, has_log
        self.log = Path(os.environ["AUDIT_RECORD"], f"{name}.log")
        self.start()

    def start(self):
        """Returns when a server says that it is listening. Without `has_log`, its standard error is then a broken pipe."""
        with open(self.log, "a") as log:
            said, environment = log.tell(), os.environ | {"AUDIT_NODE": self.name}
            errors = log if self.has_log else subprocess.PIPE
            self.process = subprocess.Popen(
                self.host.inside + self.words, stdout=log, stderr=errors, env=environment
            )
        if not self.has_log:
            next(line for line in self.process.stderr if b"listening" in line)
            return self.process.stderr.close()
        deadline = now() + START_SECONDS
        while self.is_server and b"listening" not in self.log.read_bytes()[said:]:
            if now() > deadline or self.process.poll() is not None:
                raise HarnessError(f"{self.name} did not start: {self.log.read_text()[-2000:]}")
            time.sleep(0.005)

    def signal(self, number):
        self.process.send_signal(number)

    def stop(self, number=None, patience=10):
        """Sends a signal, if one is given, and records how the process ends. `status` is `None` if it does not."""
        if self.is_server and self.process.poll() is not None:
            return note("exit", target=self.name, asked="nothing", status=self.process.returncode)
        exit = Entry(
            "exit",
            target=self.name,
            asked=number.name if number else "to finish",
            peak_bytes=self.peak_bytes(),
        )
        if number:
            self.signal(number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(patience)
        exit.end(status=self.process.returncode)
        self.process.kill()
        self.process.wait()

    def peak_bytes(self):
        with contextlib.suppress(IndexError, OSError):
            return 1024 * int(
                Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
            )


class Stage:
    """A scene's working folder is in memory, and is every node's own."""

    def __init__(self, seed):
        self.seed, self.rng, self.network, self.nodes = seed, random.Random(seed), Network(), []
        self.host = self.network.host
        self.python("machine", self.host(), "machine", is_server=True)

    def command(self, name, host, *words, under=(), **options):
        self.nodes.append(Node(name, host, [*under, os.environ["AUDIT_COMMAND"], *words], True, **options))
        return self.nodes[-1]

    def python(self, name, host, program, /, *, is_server=False, under=(), **settings):
        """`program` is a module in `nodes`, or `module.function`."""
        words = [
            *under,
            sys.executable,
            "-m",
            "nodes",
            program,
            json.dumps(dict(settings, seed=f"{self.seed} {name}")),
        ]
        self.nodes.append(Node(name, host, words, is_server))
        return self.nodes[-1]

    def wait(self, *nodes, patience=15):
        deadline = now() + patience
        for node in nodes:
            node.stop(patience=max(0, deadline - now()))
            self.nodes.remove(node)

    def finish(self, patience=15, linger=0):
        """Waits for the clients, and then ends the servers."""
        self.wait(*[node for node in self.nodes if not node.is_server], patience=patience)
        time.sleep(linger)
        for node in reversed(self.nodes):
            with self.fault("end", node):
                node.stop(signal.SIGKILL)

    @contextlib.contextmanager
    def fault(self, how, node):
        """It is surely in force from `since` to `until`, and surely not before `begin` or after `end`."""
        entry = Entry("fault", how=how, target=node.name)
        yield entry
        entry.end()

    def hold(self, fault, seconds):
        since = now()
        time.sleep(seconds)
        fault.add(since=since, until=now())

    def kill(self, node, seconds=0):
        with self.fault("kill", node) as fault:
            node.stop(signal.SIGKILL)
            self.hold(fault, seconds)
            node.start()

    def drain(self, node, seconds=0):
        with self.fault("drain", node) as fault:
            node.stop(signal.SIGTERM, patience=15)
            self.hold(fault, seconds)
            node.start()

    def pause(self, node, seconds=BRIEF_SECONDS):
        with self.fault("pause", node) as fault:
            node.signal(signal.SIGSTOP)
            self.hold(fault, seconds)
            node.signal(signal.SIGCONT)

    def hang_up(self, node):
        with self.fault("hangup", node):
            node.signal(signal.SIGHUP)

    def cut(self, node, seconds=LONG_SECONDS):
        """Its host is cut off, one way or both."""
        ways = self.rng.choice([["saddr"], ["daddr"], ["saddr", "daddr"]])
        with (
            self.fault("cut", node) as fault,
            self.network.dropping(*[f"ip {way} {node.host.ip}" for way in ways]),
        ):
            fault.add(ways=ways)
            self.hold(fault, seconds)

    def lose(self, node, seconds=2):
        matches = [f"ip {way} {node.host.ip} numgen random mod 100 < 1" for way in ("saddr", "daddr")]
        with self.fault("loss", node) as fault, self.network.dropping(*matches):
            self.hold(fault, seconds)

    def inflict(self, *faults, calm=(1.5, 2.5)):
        """Each fault is a method and its arguments. They come once each, in the seed's order. Then the clients are told to stop."""
        for fault, *arguments in self.rng.sample(faults, len(faults)):
            time.sleep(self.rng.uniform(*calm))
            fault(*arguments)
        time.sleep(calm[1])
        self.stop_load()

    def stop_load(self):
        Path("over").touch()
