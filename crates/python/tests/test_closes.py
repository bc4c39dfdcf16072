"""No close hangs, nor any call that it meets. `scripts/check-closes` runs this for longer."""

import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future

import pytest
from support import can_resize, pattern

import lanebreak
from lanebreak import errors

ROUNDS = int(os.environ.get("CLOSES", 100))
REQUESTS = [pattern(length) for length in [100, 300_000, 2_000_000]]
HANDLERS = {"echo": lambda it: it.body, "long": lanebreak.long_running(lambda it: it.body)}


def begin(work: Callable[..., None], *arguments: object) -> Future[None]:
    """On a daemon thread, so that a hang fails the test."""
    done: Future[None] = Future()

    def run() -> None:
        try:
            done.set_result(work(*arguments))
        except BaseException as error:
            done.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return done


def call_until_closed(caller: lanebreak.Endpoint, peer: str, method: str, request: bytes) -> None:
    into = bytearray(len(request))
    while True:
        try:
            if method == "long":
                assert bytes(caller.long_call(peer, method, request)) == request
            else:
                assert caller.call_into(peer, method, request, into) == len(request) and into == request
        except errors.CallError as error:
            if isinstance(error, errors.Closed):
                break
    assert can_resize(into)


@pytest.mark.parametrize("first", ["both", "caller", "server"])
def test_a_close_amid_short_and_long_calls_ends_them_all(first: str) -> None:
    for round in range(ROUNDS):
        server = lanebreak.Endpoint("127.0.0.1:0", HANDLERS, handler_threads=2)
        caller = server if first == "both" else lanebreak.Endpoint("127.0.0.1:0")
        work = [("long", REQUESTS[1]), *(("echo", request) for request in REQUESTS)]
        calls = [begin(call_until_closed, caller, server.address, *each) for each in work]
        time.sleep(round % 50 * 0.0003)
        if first == "server":
            begin(server.close).result(60)
        for each in [begin(caller.close), *calls]:
            each.result(60)
        begin(server.close).result(60)


def read_until_failed(items: Iterator[memoryview]) -> None:
    with pytest.raises(errors.CallError):
        for _ in items:
            pass


@pytest.mark.parametrize("state", ["unanswered", "opening", "open", "draining"])
def test_a_close_amid_a_stream_in_any_state_ends_every_wait_at_both_ends(state: str) -> None:
    def flood(_: lanebreak.Request) -> Iterator[bytes]:
        try:
            while True:
                yield REQUESTS[1]
        finally:
            stopped.release()

    stopped = threading.Semaphore(0)
    for round in range(ROUNDS // 4 + 1):
        endpoint = lanebreak.Endpoint("127.0.0.1:0", {"flood": flood}, handler_threads=1)
        peer = "127.0.0.1:9" if state == "unanswered" else endpoint.address
        streams = read, unread = endpoint.stream(peer, "flood"), endpoint.stream(peer, "flood")
        begun = [next(items) for items in streams if state in ["open", "draining"]]
        waits = [begin(read_until_failed, read), *([begin(endpoint.drain)] if state == "draining" else [])]
        time.sleep(round % 25 * 0.0003)
        for each in [begin(endpoint.close), *waits]:
            each.result(60)
        begin(read_until_failed, unread).result(60)
        assert all(stopped.acquire(timeout=60) for _ in begun)
