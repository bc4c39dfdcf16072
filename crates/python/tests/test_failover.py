"""Dead peers, hedged calls, results as they arrive and quorums, in both styles."""

import asyncio
import contextlib
import inspect
import threading
import time
from collections.abc import AsyncGenerator

import pytest
from support import can_resize, counted, eventually, pattern

import lanebreak
from lanebreak import errors


@pytest.fixture(params=[lanebreak.Endpoint, lanebreak.AsyncEndpoint])
def style(request):
    return request.param


@pytest.fixture
def run():
    """Gives the result of a method of either style."""
    with asyncio.Runner() as runner:

        async def wait(awaitable):
            return await awaitable

        yield lambda result: runner.run(wait(result)) if inspect.isawaitable(result) else result


@pytest.fixture
def caller(style):
    with contextlib.closing(style("127.0.0.1:0")) as endpoint:
        yield endpoint


@pytest.fixture
def dead(start_cache):
    server = start_cache()
    server.kill()
    return server.address


def test_a_backup_answers_for_a_dead_peer_and_the_buffer_is_free_again(caller, run, peer, dead):
    request = bytearray(pattern(1_000_000))
    assert run(caller.call((dead, peer.address), "echo", request)) == request
    request.clear()
    calls = [
        (target, "echo", b"hello") for target in [(dead, peer.address), (peer.address, dead), peer.address]
    ]
    assert run(caller.step(calls)) == [b"hello"] * 3
    with pytest.raises(TypeError, match="HOST:PORT"):
        run(caller.call(("127.0.0.1", 7400), "echo"))


@pytest.mark.parametrize("setting", [None, True])
def test_an_endpoint_or_one_call_fails_fast_until_the_peer_returns(style, run, peer, setting):
    peer.kill()
    with contextlib.closing(style("127.0.0.1:0", fail_fast=setting)) as hasty:
        for _ in range(3):
            with pytest.raises(errors.Unreachable):
                run(hasty.call(peer.address, "echo"))
        assert hasty.suspects() == [peer.address]
        before = failed_fast(hasty)
        for fail_fast, counted_as in [(False, 0), (None, 1), (True, 2)]:
            with pytest.raises(errors.Unreachable):
                run(hasty.call(peer.address, "echo", fail_fast=fail_fast))
            assert failed_fast(hasty) == before + counted_as
        peer.start()
        eventually(lambda: not hasty.suspects())
        assert run(hasty.call(peer.address, "echo", b"back")) == b"back"


def failed_fast(endpoint):
    lines = endpoint.metrics().splitlines()
    return int(next(line for line in lines if "fast_failures" in line and line[0] != "#").split()[-1])


def test_results_come_as_they_arrive_and_closing_cancels_the_rest(caller, run, client, peer):
    held = bytearray(100_000)
    arrivals = caller.arrivals(
        [(peer.address, "hold", held), (peer.address, "echo", b"1"), (peer.address, "fail", b"")]
    )
    take, close = (anext, arrivals.aclose) if isinstance(arrivals, AsyncGenerator) else (next, arrivals.close)
    results = dict(run(take(arrivals)) for _ in range(2))
    assert results[1] == b"1" and isinstance(results[2], errors.HandlerFailed)
    eventually(lambda: counted(client, peer, "held") == 1)
    run(close())
    held.clear()
    eventually(lambda: counted(client, peer, "released") == 1)


def test_arrivals_that_another_thread_closes_end_only_when_their_requests_are_free(dead):
    # On a slow machine the rounds last for so long that calls would begin to fail fast.
    with lanebreak.Endpoint("127.0.0.1:0", fail_fast=False) as client:
        for _ in range(50):
            request = bytearray(100_000)
            arrivals = client.arrivals([(dead, "echo", request)] * 200)
            closing = threading.Timer(0.002, arrivals.close)
            closing.start()
            with pytest.raises(errors.CutShort):
                next(arrivals)
            assert can_resize(request)
            closing.join()


def test_arrivals_end_after_the_last(caller, run, peer):
    async def gather(arrivals):
        return [arrival async for arrival in arrivals]

    arrivals = caller.arrivals((peer.address, "echo", pattern(n)) for n in range(300))
    results = run(gather(arrivals)) if isinstance(arrivals, AsyncGenerator) else list(arrivals)
    assert sorted(results) == [(n, pattern(n)) for n in range(300)]


def test_a_quorum_needs_only_so_many_and_says_why_it_cannot_have_them(caller, run, peer, dead):
    calls = [(dead, "echo", b"0"), (peer.address, "echo", b"1"), (peer.address, "fail", b"")]
    assert run(caller.quorum(calls, 1)) == {1: b"1"}
    with pytest.raises(lanebreak.NoQuorum, match="3 of 3") as raised:
        run(caller.quorum(calls, 3))
    assert list(raised.value.errors) == [2] and isinstance(raised.value.errors[2], errors.HandlerFailed)


@pytest.mark.parametrize("declared", ["echo", "another"])
def test_only_a_declared_call_leaves_for_a_quiet_peer_without_a_handshake(style, run, peer, declared):
    with contextlib.closing(style("127.0.0.1:0", idempotent=[declared, 7])) as caller:
        assert run(caller.call(peer.address, "echo", b"hello")) == b"hello"
        peer.kill()
        time.sleep(1)
        with pytest.raises(errors.OutcomeUnknown if declared == "echo" else errors.NotExecuted):
            run(caller.call(peer.address, "echo", b"hello"))


def test_one_name_is_not_taken_for_a_list_of_idempotent_methods():
    with pytest.raises(TypeError):
        lanebreak.Endpoint("127.0.0.1:0", idempotent="get")
