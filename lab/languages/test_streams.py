"""Every language opens streams to every other, and all see the same items and outcomes."""

import select
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import product

import pytest
from grpc_rig import WAYS, Rig
from hosts import Host
from test_each_other import (
    HANDLER_FAILED,
    LANGUAGES,
    SERVER,
    SESSION_LOST,
    TIMED_OUT,
    UNKNOWN_METHOD,
    all_hear,
    tell,
)


@pytest.fixture
def callers() -> Iterator[list[Host]]:
    with ExitStack() as stack:
        yield [stack.enter_context(Host(each, "127.0.0.1:0")) for each in LANGUAGES]


def begin(server: Host, callers: list[Host], silence_ms: int = 0) -> None:
    tell(callers, f"stream {SERVER} items-hang 100 3 {silence_ms}")
    assert [server.hear() for _ in callers] == ["started"] * len(callers)
    assert [caller.hear() for caller in callers] == ["all came"] * len(callers)


@pytest.mark.parametrize("language", LANGUAGES)
def test_all_get_the_same_items_and_ends_from_a_server(language: str, callers: list[Host]) -> None:
    with Host(language, SERVER):
        for size, count in [(0, 3), (4, 5_000), (8_193, 50), (3_000_001, 4)]:
            for method, end in {"items": "ok", "items-fail": HANDLER_FAILED}.items():
                tell(callers, f"stream {SERVER} {method} {size} {count} 0")
                all_hear(callers, "all came")
                all_hear(callers, end)
        for method in "absent", "echo":
            tell(callers, f"stream {SERVER} {method} 4 1 0")
            all_hear(callers, UNKNOWN_METHOD)


@pytest.mark.parametrize("language", LANGUAGES)
def test_each_end_learns_of_the_others_death(language: str, callers: list[Host]) -> None:
    with Host(language, SERVER) as server, ExitStack() as stack:
        doomed = [stack.enter_context(Host(each, "127.0.0.1:0")) for each in LANGUAGES]
        begin(server, doomed)
        begin(server, callers)
        for caller in doomed:
            caller.kill()
        assert [server.hear() for _ in doomed] == ["ended"] * len(doomed)
        server.kill()
        all_hear(callers, TIMED_OUT)


# Each way in which an upload ends, and what its handler must see. After all but the last two, the client
# still says that it has finished, as one does whose producer has stopped for the same reason.
UPLOADS = {
    "finish": "whole",
    "cancel": "cut",
    "timeout": "cut",
    "close": "cut",
    "leave": "cut",
    "death": "cut",
}


@pytest.mark.parametrize(
    ("language", "way"),
    [
        *product(["rust", "c", "go"], UPLOADS),
        *product(["tonic", "proxies"], ["finish", "cancel", "timeout", "death"]),
    ],
)
def test_only_an_upload_that_was_finished_looks_whole(language: str, way: str) -> None:
    """Python and `lbgrpc` send one request, whole. A gRPC client has fewer ways to end."""
    seen = upload_by_grpc(language, way) if language in WAYS else upload(language, way)
    assert seen == UPLOADS[way]


def upload(language: str, way: str) -> str:
    with Host("rust", SERVER) as server, Host(language, "127.0.0.1:0") as client:
        assert client.ask(f"upload {SERVER} {way}") == "began"
        if way == "death":
            client.kill()
        else:
            assert client.hear() == "ended"
        return server.hear()


def upload_by_grpc(name: str, way: str) -> str:
    with ExitStack() as stack:
        rig = Rig(stack, name)
        call = rig.call(streams=True, stays_open=way != "finish", timeout=2.5 if way == "timeout" else 0)
        call.beginning()
        if way == "cancel":
            call.cancel()
        elif way == "death":
            rig.client.kill()
        return "whole" if call.fate() == "finished" else call.fate()


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_stream_outlasts_the_silence_that_it_asks_for(language: str, callers: list[Host]) -> None:
    with Host(language, SERVER) as server:
        begin(server, callers, silence_ms=20_000)
        server.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        server.process.send_signal(signal.SIGCONT)
        outputs = [it.process.stdout for it in [server, *callers] if it.process.stdout]
        assert select.select(outputs, [], [], 1)[0] == []
        server.kill()
    with Host(language, SERVER):
        all_hear(callers, SESSION_LOST)
