"""A gRPC client and its server, as processes, joined in one of the ways that users have."""

import itertools
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from grpc import StatusCode
from hosts import BUILT, ROOT

Command = list[str | Path]
STOCK: Command = [BUILT / "actor-stock", "stock"]
LBGRPC: Command = [BUILT / "actor-go", "lbgrpc"]
TONIC: Command = [BUILT / "actor-tonic"]
UNARY, STREAMING = "/testbed.Cases/Unary", "/testbed.Cases/Streaming"
SERVER, OUTLET, INLET, NOWHERE = (f"127.0.0.1:{port}" for port in [7400, 7410, 7420, 7430])
CODES = {code.value[0]: code for code in StatusCode}
PATIENCE_SECONDS = 40


@dataclass
class Way:
    actor: Command
    has_proxies: bool = False


WAYS = {
    "stock": Way(STOCK),
    "lbgrpc": Way(LBGRPC),
    "tonic": Way(TONIC),
    "proxies": Way(STOCK, has_proxies=True),
}


def start(stack: ExitStack, command: Command, **pipes: Any) -> "subprocess.Popen[str]":
    process = stack.enter_context(subprocess.Popen(command, text=True, **pipes))
    stack.callback(process.kill)
    return process


def start_proxy(stack: ExitStack, *arguments: str) -> "subprocess.Popen[str]":
    command: Command = ["env", "LANEBREAK_LOG=off", ROOT / "target/debug/lanebreak", "proxy", *arguments]
    proxy = start(stack, command, stderr=subprocess.PIPE)
    assert proxy.stderr and "listening" in proxy.stderr.readline()
    return proxy


@contextmanager
def paused(process: "subprocess.Popen[str]") -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
    yield
    process.send_signal(signal.SIGCONT)


class Actor:
    def __init__(self, stack: ExitStack, command: Command) -> None:
        self.reports: list[dict[str, Any]] = []
        self.process = start(stack, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.process.stdout and self.process.stdout.readline() == "ready\n"
        self._reader = threading.Thread(target=self._read)
        self._reader.start()
        stack.callback(self.kill)

    def _read(self) -> None:
        for line in self.process.stdout or ():
            if line.endswith("\n"):
                self.reports.append(json.loads(line))

    def tell(self, **order: object) -> None:
        print(json.dumps(order), file=self.process.stdin, flush=True)

    def wait_for(self, nth: int = 0, **fields: object) -> dict[str, Any]:
        until = time.monotonic() + PATIENCE_SECONDS
        while len(found := [each for each in self.reports if fields.items() <= each.items()]) <= nth:
            assert time.monotonic() < until, f"no report has {fields}"
            time.sleep(0.005)
        return found[nth]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._reader.join()


class Rig:
    def __init__(self, stack: ExitStack, way: str, allowed: Sequence[str] = ()) -> None:
        self.name, self.way, self._stack, self._allowed = way, WAYS[way], stack, allowed
        self._numbers, self._servers = itertools.count(1), list[Actor]()
        self.start_server()
        if self.way.has_proxies:
            rules = [f"--allow=tester={method}" for method in allowed]
            self._outlet = start_proxy(stack, "out", "--listen", OUTLET, "--upstream", SERVER, *rules)
            self._inlet = start_proxy(stack, "in", "--listen", INLET, "--peer", OUTLET)
        self.client = Actor(stack, [*self.way.actor, "call", INLET if self.way.has_proxies else SERVER])

    def start_server(self) -> None:
        self.server = Actor(self._stack, [*self.way.actor, "serve", SERVER, *self._allowed])
        self._servers.append(self.server)

    @property
    def near(self) -> "subprocess.Popen[str]":
        """The process that faces the network on the client's side."""
        return self._inlet if self.way.has_proxies else self.client.process

    @property
    def far(self) -> "subprocess.Popen[str]":
        return self._outlet if self.way.has_proxies else self.server.process

    def call(
        self,
        sizes: Sequence[int] = (10,),
        *,
        streams: bool = False,
        stays_open: bool = False,
        method: str = "",
        timeout: float = 0,
        metadata: Sequence[tuple[str, str]] = (),
        **script: object,
    ) -> "Call":
        """Starts a call. Its `script` is more metadata, which tells the handler what to do."""
        call = Call(self, self.server, next(self._numbers), streams, list(sizes))
        told = [
            (name.replace("_", "-"), str(value)) for name, value in dict(script, call=call.number).items()
        ]
        self.client.tell(
            id=call.number,
            method=method or (STREAMING if streams else UNARY),
            streams=streams,
            stays_open=stays_open,
            sizes=sizes,
            timeout_ms=round(1000 * timeout),
            metadata=[*told, *metadata],
        )
        return call

    def both(self, *arguments: Any, **terms: Any) -> list["Call"]:
        """Starts a unary call and a streaming one."""
        return [self.call(*arguments, streams=streams, **terms) for streams in [False, True]]

    def running(self, **terms: Any) -> list["Call"]:
        """A call of each kind, whose handlers have begun and wait for `release`."""
        calls = self.both(hold=True, **terms)
        for call in calls:
            call.beginning()
        return calls

    def release(self) -> None:
        self.server.tell()

    def check_every_call(self) -> None:
        """No handler has run twice, nor at all if its client was told that it had not."""
        self.server.kill()
        reports = [each for server in self._servers for each in server.reports]
        runs = [int(each["call"]) for each in reports if each["event"] == "began"]
        assert len(runs) == len(set(runs))
        for ending in self.client.reports:
            assert ending["id"] not in runs or ["lanebreak-outcome", "not-executed"] not in ending["metadata"]


@dataclass
class Call:
    rig: Rig
    server: Actor
    number: int
    streams: bool
    sizes: list[int]

    @property
    def is_on_lanebreak(self) -> bool:
        return self.rig.name != "stock" and not (self.rig.name == "lbgrpc" and self.streams)

    def cancel(self) -> None:
        self.rig.client.tell(id=self.number, cancel=True)

    def beginning(self) -> dict[str, Any]:
        """What its handler saw."""
        return self.server.wait_for(call=str(self.number))

    def fate(self) -> str:
        """Whether its handler "finished" or was "cut"."""
        return str(self.server.wait_for(1, call=str(self.number))["event"])

    def ending(self) -> dict[str, Any]:
        """What its client saw."""
        return self.rig.client.wait_for(id=self.number)

    def code(self) -> StatusCode:
        return CODES[self.ending()["code"]]

    def metadata(self, name: str) -> list[str]:
        return [value for each, value in self.ending()["metadata"] if each == name]

    def expect(self, code: StatusCode, outcome: str = "", by_http2: StatusCode | None = None) -> None:
        """A call by HTTP/2 has no outcome, and may have another code."""
        if not self.is_on_lanebreak:
            code, outcome = by_http2 or code, ""
        seen = self.code(), ",".join(self.metadata("lanebreak-outcome"))
        assert seen == (code, outcome), (seen, self.streams, self.ending()["text"])
        assert code != StatusCode.OK or self.ending()["sizes"] == self.sizes, self.ending()["sizes"]
