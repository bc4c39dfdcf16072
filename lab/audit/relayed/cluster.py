"""Starts one layer's processes, does them harm, and records what it did and how late the scheduler ran them."""

import itertools
import json
import os
import random
import secrets
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
WORK = Path(os.environ.get("AUDIT_WORK", ""))
NATIVE, CLI = WORK / "build/release/lanebreak-blackbox", WORK / "build/release/lanebreak"
PYTHON, CLIENTS = WORK / "venv/bin/python", HERE / "clients"
STATED_LAYER = "stated-overload"  # The host that is flooded states its link's rate.
TUNED_LAYERS = ["tuned", "tuned-overload", "tuned-surge", "tuned-rolling", "tuned-named"]
PATHS_LAYER = "paths"  # Half of the hosts never have their first path, and that excuses nothing.
NATIVE_LAYERS = ["rust", PATHS_LAYER, "overload", STATED_LAYER, *TUNED_LAYERS]
HOSTS = dict.fromkeys(NATIVE_LAYERS, 6) | {"python": 4, "grpc": 3, "cache": 3}
OUTAGES = ["kill", "kill", "pause", "pause", "drain", "cut", "mute", "deafen", "hold"]
WEATHER = {"lose": 0.05, "duplicate": 0.5, "reorder": 0.3, "replay": 0.3, "corrupt": 0.05, "truncate": 0.05}
BYSTANDER = 99  # The number of a process that no fault is aimed at.


class Cluster:
    def __init__(self, layer, seed, out):
        self.layer, self.seed, self.out, self.hosts = layer, seed, out, range(HOSTS[layer])
        self.network = "127.100.0"
        self.own_hosts = layer not in ("grpc", "cache")  # Otherwise the hosts are `lanebreak` commands.
        self.numbers, self.processes, self.by_host, self.done = itertools.count(1), [], {}, False

    def __enter__(self):
        self.scratch = Path.cwd()
        self.record = open(self.out / "conductor.jsonl", "ab", buffering=0)
        self.key = secrets.token_hex(32)
        (self.scratch / "key").write_text(self.key)
        return self

    def __exit__(self, *_):
        self.done = True
        for process in self.processes:
            process.kill()
            process.wait()

    def run(self, seconds):
        threading.Thread(target=self.watch_scheduler, daemon=True).start()
        self.relay = self.spawn(BYSTANDER, NATIVE, "relay")
        for host in self.hosts:
            if self.layer == PATHS_LAYER and host % 2:
                self.tell(self.relay, json.dumps([host, "cut first path", 1]))
            self.start(host)
        self.start_clients()
        if self.layer.endswith("overload"):
            self.flood(seconds)
        else:
            self.tell_callers("call")
            self.rotate_keys()
            self.storm(seconds)
            time.sleep(4)
        self.tell_callers("rest")
        time.sleep(5)  # For replays, and for calls that might run late.
        died = [
            process.args for process in self.processes if process.poll() is not None and not process.doomed
        ]
        self.note("finish", layer=self.layer, died=died)
        self.relay.stdin.close()
        self.relay.wait()

    def note(self, event, **fields):
        self.record.write(
            json.dumps({"event": event, "t": time.monotonic(), **fields}, default=str).encode() + b"\n"
        )

    def address(self, host, port=17400):
        return f"{self.network}.{host + 1}:{port}"

    def spawn(self, host, *command):
        number, folder = next(self.numbers), self.scratch / str(host)
        folder.mkdir(exist_ok=True)
        record, log = (self.out / f"{host}-{number}.{suffix}" for suffix in ("jsonl", "log"))
        settings = dict(HOST=host, HOSTS=len(self.hosts), PROCESS=number, SEED=self.seed, RECORD=record)
        settings |= dict(FOLDER=folder, LAYER=self.layer, NETWORK=f"{self.network}.0")
        environment = os.environ | {f"AUDIT_{name}": str(value) for name, value in settings.items()}
        environment["LANEBREAK_KEY_FILE"] = str(self.scratch / "key")
        process = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stderr=log.open("w"), bufsize=0
        )
        process.host, process.doomed = host, False
        self.processes.append(process)
        while not (record.exists() or "listening" in log.read_text()):
            assert process.poll() is None, log.read_text()
            time.sleep(0.005)
        return process

    def start(self, host):
        listen = ["--listen", self.address(host), "--alias", self.address(host, 17420)]
        command = {
            "python": [PYTHON, CLIENTS / "python_host.py"],
            "grpc": [CLI, "proxy", "out", *listen, "--upstream", self.address(host, 17410)],
            "cache": [CLI, "cache", *listen, "--memory", "1GiB"],
        }.get(self.layer, [NATIVE, "host"])
        self.by_host[host] = self.spawn(host, *command)

    def start_clients(self):
        if self.layer == "grpc":
            for host in self.hosts:
                addresses = ["--listen", self.address(host, 17411), "--peer", self.address(host, 17420)]
                self.spawn(BYSTANDER, CLI, "proxy", "in", *addresses)
            self.spawn(BYSTANDER, PYTHON, CLIENTS / "grpc_ends.py", "serve")
        if not self.own_hosts:
            script = "grpc_ends.py" if self.layer == "grpc" else "cache_client.py"
            self.client = self.spawn(BYSTANDER, PYTHON, CLIENTS / script)

    def tell(self, process, order):
        process.stdin.write(f"{order}\n".encode())

    def tell_callers(self, order):
        for process in self.by_host.values() if self.own_hosts else [self.client]:
            self.tell(process, order)

    def rotate_keys(self):
        """The calm before the storm, in which the Rust hosts move to a new key as docs/deploying.md says."""
        new = secrets.token_hex(32)
        for keys in [self.key, new], [new, self.key], [new]:
            time.sleep(2.2)
            if self.layer in NATIVE_LAYERS:
                (self.scratch / "key").write_text("\n".join(keys))
                self.tell_callers("rekey")

    def flood(self, seconds):
        """The relay gauges its capacity before and after each flood, while no call is open."""
        self.tell(self.relay, "gauge")
        time.sleep(0.7)
        for _ in range(int(seconds // 3)):
            self.note("fault", host=0, action="flood", began=time.monotonic(), t=time.monotonic() + 2)
            for host in self.hosts[1:]:
                self.tell(self.by_host[host], "flood")
            time.sleep(2.3)
            self.tell(self.relay, "gauge")
            time.sleep(0.7)

    def surge(self, until):
        """The same floods, but in the middle of the other calls and the faults."""
        while time.monotonic() < until:
            self.note("surge", began=time.monotonic(), t=time.monotonic() + 2)
            for host in self.hosts[1:]:
                with suppress(BrokenPipeError):
                    self.tell(self.by_host[host], "flood")
            time.sleep(3)

    def storm(self, seconds):
        until = time.monotonic() + seconds
        harms = [self.restarts] if self.layer == "tuned-rolling" else [self.outages, self.weather]
        threads = [
            threading.Thread(
                target=harm,
                args=(host, random.Random(f"{self.seed} {self.layer} {host} {harm.__name__}"), until),
            )
            for host in self.hosts
            for harm in harms
        ]
        if self.layer == "tuned-surge":
            threads.append(threading.Thread(target=self.surge, args=(until,)))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def outages(self, host, rng, until):
        actions = itertools.cycle(rng.sample(OUTAGES, len(OUTAGES)))
        while time.monotonic() + (rest := rng.uniform(1.5, 8)) < until:
            time.sleep(rest)
            action, length = next(actions), rng.choice([0.01, 0.1, 0.6, 1.3, 2.6])
            harm = {"kill": self.stopped, "drain": self.stopped, "pause": self.paused}.get(
                action, self.mistreated
            )
            self.inflict(harm, host, action, length, 0.5 if action == "hold" else 1)

    def restarts(self, host, rng, until):
        while time.monotonic() + (rest := rng.uniform(2, 10)) < until:
            time.sleep(rest)
            self.inflict(self.stopped, host, "drain", rng.choice([0, 0.1, 0.6, 2.6]), 1)

    def weather(self, host, rng, until):
        while time.monotonic() + (rest := rng.uniform(0, 3)) < until:
            time.sleep(rest)
            action = rng.choice(list(WEATHER))
            self.inflict(self.mistreated, host, action, rng.uniform(0.5, 3), WEATHER[action] * rng.random())

    def inflict(self, harm, host, action, length, chance):
        fault = dict(host=host, action=action, chance=chance, began=time.monotonic())
        with harm(fault):
            fault["held"] = time.monotonic()
            time.sleep(length)
            fault["released"] = time.monotonic()
        self.note("fault", **fault)

    @contextmanager
    def mistreated(self, fault):
        self.tell(self.relay, json.dumps([fault["host"], fault["action"], fault["chance"]]))
        yield
        self.tell(self.relay, json.dumps([fault["host"], fault["action"], 0]))

    @contextmanager
    def paused(self, fault):
        self.by_host[fault["host"]].send_signal(signal.SIGSTOP)
        yield
        self.by_host[fault["host"]].send_signal(signal.SIGCONT)

    @contextmanager
    def stopped(self, fault):
        process = self.by_host[fault["host"]]
        process.doomed = True
        if fault["action"] == "kill":
            process.kill()
        elif self.own_hosts:
            self.tell(process, "close" if self.layer == "tuned-rolling" else "drain")
        else:
            process.terminate()
        with suppress(subprocess.TimeoutExpired):
            fault["status"] = process.wait(20)
        process.kill()
        yield
        self.start(fault["host"])
        if self.own_hosts:
            self.tell(self.by_host[fault["host"]], "call")

    def watch_scheduler(self):
        """Notes, from the kernel's own accounts, whenever a thread was ready to run and kept waiting."""
        waited, last = {}, time.monotonic()
        while not self.done:
            time.sleep(0.1)
            began, last = last, time.monotonic()
            for process in [process for process in self.processes if process.returncode is None]:
                longest = 0
                with suppress(OSError, IndexError):
                    for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                        total = int(path.read_text().split()[1]) / 1e9
                        longest, waited[path] = max(longest, total - waited.get(path, 0)), total
                if longest > 0.02:
                    self.note("late", host=process.host, began=began, waited=longest)
