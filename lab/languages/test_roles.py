"""One table of roles, methods and ways to call, against every kind of server."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count, product
from pathlib import Path
from queue import SimpleQueue
from threading import Event
from typing import Any

import grpc
import pytest
from hosts import ROOT, Host

import lanebreak
import lanebreak.grpc
from lanebreak import errors

SERVER, UPSTREAM = "127.0.0.1:7400", "127.0.0.1:7410"
COMMAND = ROOT / "target/debug/lanebreak"
# Each server has a method for everybody, one for readers and one for admins. A caller may use so many of those.
MAY_USE = {"admin": 3, "reader": 2, "guest": 1, "nameless": 1, "stranger": 0}
METHODS = ["get", "echo", "hang"]
SERVED, FORBIDDEN, NO_KEY, FAILED = "served", "forbidden", "no key", "failed"

# Makes a call of a method, and says how that ended.
Way = Callable[[str], str]


def due(caller: str, rank: int) -> str:
    return NO_KEY if caller == "stranger" else SERVED if rank < MAY_USE[caller] else FORBIDDEN


class Cluster:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self.stack, self.ports = folder, stack, count(7420)
        self.keys = {caller: lanebreak.generate_key() for caller in MAY_USE}
        for caller, key in self.keys.items():
            (folder / caller).write_text(key)
        self.accept("reader", "guest", "admin")
        # Waits until `hang` has started. A start that nobody has waited for is left for `stray_start`.
        self.next_start: Callable[[], object] = lambda: None
        self.stray_start: Callable[[], object] = lambda: None

    def accept(self, *roles: str) -> None:
        lines = [self.keys["nameless"], *(f"{role} {self.keys[role]}" for role in roles)]
        (self.folder / "new").write_text("\n".join(lines) + "\n")
        (self.folder / "new").replace(os.environ["LANEBREAK_KEY_FILE"])

    def as_caller(self, caller: str) -> list[str]:
        return ["env", f"LANEBREAK_KEY_FILE={self.folder / caller}"]

    def command(self, *words: str | Path) -> None:
        process = self.stack.enter_context(subprocess.Popen(words))
        self.stack.callback(process.kill)

    def serve(self, rules: list[str], *words: str | Path) -> None:
        self.command(COMMAND, *words, "--listen", SERVER, *(f"--allow={rule}" for rule in rules))
        with lanebreak.Endpoint("127.0.0.1:0") as endpoint:
            eventually(lambda: verdict(lambda: endpoint.connect(SERVER)) == SERVED)

    def host(self, language: str, rules: list[str]) -> None:
        host = self.stack.enter_context(Host(language, SERVER, ["env", f"HOST_ALLOW={' '.join(rules)}"]))
        self.stack.callback(host.kill)

        def stray_start() -> str:
            host.kill()
            return host.hear()

        self.next_start, self.stray_start = host.hear, stray_start

    def proxy_out(self, rules: list[str]) -> None:
        starts: SimpleQueue[None] = SimpleQueue()

        def hang(_: Iterator[bytes], context: Any) -> Iterator[bytes]:
            starts.put(None)
            if context.add_callback((ended := Event()).set):
                ended.wait()
            yield b""

        handlers = {"get": lambda requests, _: requests, "echo": lambda requests, _: requests, "hang": hang}
        methods: dict[str, Any] = {
            name: grpc.stream_stream_rpc_method_handler(it) for name, it in handlers.items()
        }
        service = grpc.method_handlers_generic_handler("Host", methods)
        server = grpc.server(ThreadPoolExecutor(32), [service], [lanebreak.grpc.Interceptor()])
        server.add_insecure_port(UPSTREAM)
        server.start()
        self.stack.callback(lambda: server.stop(0).wait())
        self.serve(rules, "proxy", "out", "--upstream", UPSTREAM)
        self.next_start, self.stray_start = starts.get, starts.qsize

    def endpoint(self, caller: str) -> lanebreak.Endpoint:
        return self.stack.enter_context(lanebreak.Endpoint("127.0.0.1:0", key=self.keys[caller]))

    def plain_ways(self, caller: str) -> dict[str, Way]:
        it, service = self.endpoint(caller), lanebreak.Service([SERVER])
        calls: dict[str, Callable[[str], object]] = {
            "short": lambda method: it.call(SERVER, method, bytes(4)),
            "long": lambda method: it.call(SERVER, method, bytes(1_000_000)),
            "metadata": lambda method: it.call(SERVER, method, bytes(4), metadata=b"admin"),
            "long with metadata": lambda method: it.call(SERVER, method, bytes(100_000), metadata=b"admin"),
            "into": lambda method: it.call_into(SERVER, method, bytes(4), bytearray(4)),
            "by key": lambda method: it.call(service.by_key("key"), method, bytes(4)),
            "one-way": lambda method: it.send(SERVER, method, bytes(4)),
        }

        def way(call: Callable[[str], object]) -> Way:
            return lambda method: verdict(lambda: call(method))

        return {name: way(call) for name, call in calls.items()}

    def proxied_ways(self, caller: str) -> dict[str, Way]:
        inlet = f"127.0.0.1:{next(self.ports)}"
        self.command(
            *self.as_caller(caller), COMMAND, "proxy", "in", "--wait=0", "--listen", inlet, "--peer", SERVER
        )
        return self.http2_ways(inlet)

    def http2_ways(self, address: str) -> dict[str, Way]:
        channel: Any = self.stack.enter_context(grpc.insecure_channel(address))
        grpc.channel_ready_future(channel).result(60)

        def way(*requests: bytes) -> Way:
            def call(method: str) -> str:
                try:
                    list(
                        channel.stream_stream(f"/Host/{method}")(
                            iter(requests), metadata=[("lanebreak-role", "admin")]
                        )
                    )
                except grpc.RpcError as error:
                    return {"PERMISSION_DENIED": FORBIDDEN, "UNAVAILABLE": NO_KEY}.get(
                        error.code().name, FAILED
                    )
                return SERVED

            return call

        return {"short": way(b""), "long": way(bytes(1_000_000)), "stream": way(b"", b"", b"")}

    def lbgrpc_ways(self, caller: str) -> dict[str, Way]:
        def way(length: int) -> Way:
            host = self.stack.enter_context(
                Host("lbgrpc", f"127.0.0.2:{2 * next(self.ports)}", self.as_caller(caller))
            )
            verdicts = {"ok": SERVED, "PermissionDenied": FORBIDDEN, "Unavailable": NO_KEY}
            return lambda method: verdicts.get(
                host.ask(f"call {SERVER} {method} {length} 0 1").split()[0], FAILED
            )

        return {"short": way(4), "long": way(1_000_000)}

    def start(self, kind: str) -> Callable[[str], dict[str, Way]]:
        """Starts a server, and returns the ways in which a caller can call it."""
        prefix = "/Host/" if kind in ("tonic", "proxy out", "lbgrpc") else ""
        rules = [f"*={prefix}get", f"reader={prefix}echo", f"admin={prefix}*"]
        if kind == "proxy out":
            self.proxy_out(rules)
        else:
            self.host("rust" if kind == "tonic" else kind, rules)
        return self.lbgrpc_ways if kind == "lbgrpc" else self.proxied_ways if prefix else self.plain_ways


def verdict(call: Callable[[], object]) -> str:
    try:
        call()
    except errors.Forbidden:
        return FORBIDDEN
    except errors.KeyMismatch:
        return NO_KEY
    except lanebreak.Error:
        return FAILED
    return SERVED


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with ExitStack() as stack:
        yield Cluster(tmp_path, stack)


@pytest.mark.parametrize("kind", ["rust", "python", "c", "go", "tonic", "proxy out", "lbgrpc"])
def test_a_role_does_what_its_rules_allow_until_its_key_is_removed(cluster: Cluster, kind: str) -> None:
    ways_of = cluster.start(kind)
    ways = {caller: ways_of(caller) for caller in MAY_USE}
    for caller, (rank, method) in product(MAY_USE, enumerate(METHODS)):
        if (caller, method) != ("admin", "hang"):
            got = {name: way(method) for name, way in ways[caller].items()}
            assert got == dict.fromkeys(got, due(caller, rank)), (caller, method)

    with ThreadPoolExecutor(16) as pool:
        try:
            under_way = {name: pool.submit(way, "hang") for name, way in ways["admin"].items()}
            for _ in under_way:
                pool.submit(cluster.next_start).result(60)
            cluster.accept("reader", "guest")
            under_way.pop("one-way", None)
            ended = {name: call.result(60) for name, call in under_way.items()}
            assert ended == dict.fromkeys(ended, FAILED)
            eventually(lambda: {way("get") for way in ways["admin"].values()} == {NO_KEY})
            assert {way("hang") for way in ways["admin"].values()} == {NO_KEY}
            assert {way("echo") for way in ways["reader"].values()} == {SERVED}
        finally:
            stray_start = cluster.stray_start()
    assert not stray_start, "a call that was refused has run"


def test_lbgrpcs_other_listener_serves_nobody_under_a_policy(cluster: Cluster) -> None:
    cluster.start("lbgrpc")
    ways = cluster.http2_ways(SERVER).values()
    assert {way(method) for way, method in product(ways, METHODS)} == {FORBIDDEN}
    assert not cluster.stray_start()


@pytest.mark.parametrize("kind", ["rust", "python", "c", "go"])
def test_a_stream_or_long_call_is_no_way_round_a_rule(cluster: Cluster, kind: str) -> None:
    cluster.start(kind)
    reader = cluster.endpoint("reader")
    assert verdict(lambda: list(reader.stream(SERVER, "hang"))) == FORBIDDEN
    assert verdict(lambda: reader.long_call(SERVER, "hang")) == FORBIDDEN
    assert not cluster.stray_start()


def test_serve_keeps_the_table(cluster: Cluster, tmp_path: Path) -> None:
    (folder := tmp_path / "served/folder").mkdir(parents=True)
    (folder / "file").write_bytes(bytes(100_000))
    cluster.serve(["reader=transfer.pull", "admin=*"], "serve", folder.parent)

    def table(it: lanebreak.Endpoint, name: str) -> list[set[str]]:
        pulls = [
            lambda: it.pull(SERVER, "folder/file"),
            lambda: it.pull_folder(SERVER, "folder", tmp_path / f"{name}.copy"),
        ]
        pushes = [
            lambda: it.push(SERVER, f"{name}.file", b"new"),
            lambda: it.push_folder(SERVER, f"{name}.folder", folder),
        ]
        return [set(map(verdict, pulls)), set(map(verdict, pushes))]

    endpoints = {caller: cluster.endpoint(caller) for caller in MAY_USE}
    for caller, endpoint in endpoints.items():
        assert table(endpoint, caller) == [{due(caller, 1)}, {due(caller, 2)}], caller
    cluster.accept("reader")
    eventually(lambda: verdict(lambda: endpoints["admin"].pull(SERVER, "folder/file")) == NO_KEY)
    assert table(endpoints["admin"], "removed") == [{NO_KEY}, {NO_KEY}]
    assert sorted(os.listdir(folder.parent)) == ["admin.file", "admin.folder", "folder"]


def test_the_cache_keeps_the_table(cluster: Cluster) -> None:
    """A cache's client turns a refusal into a miss."""
    cluster.serve(["*=cache.look_up", "reader=cache.get", "admin=*"], "cache", "--memory=64MiB")
    clients = {
        caller: cluster.stack.enter_context(lanebreak.Cache([SERVER], timeout=2, key=key))
        for caller, key in cluster.keys.items()
    }
    admin, keys = clients.pop("admin"), ["short", "long"]
    values: list[Any] = [b"value", bytes(3_000_000)]
    eventually(lambda: admin.set(keys, values) == [True, True])

    def check(client: lanebreak.Cache, may_use: int) -> None:
        assert client.exists(keys) == [may_use >= 1] * 2
        assert client.get(keys) == (values if may_use >= 2 else [None, None])
        assert not any([*client.set(keys, [b"", b""]), *client.delete(keys), client.clear()])
        assert clients["reader"].get(keys) == values

    for caller, client in clients.items():
        check(client, MAY_USE[caller])
    cluster.accept("reader")
    eventually(lambda: admin.exists(keys) == [False, False])
    check(admin, 0)
