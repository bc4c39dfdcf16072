"""Reports of slow steps, the log, metadata for each call, and the examples that show them."""

import asyncio
import json
import queue
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import lanebreak

EXAMPLES = Path(__file__).parents[1] / "examples"


def run(*arguments):
    done = subprocess.run([sys.executable, *arguments], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    return done


def test_both_kinds_of_endpoint_report_a_slow_step_even_after_a_report_has_raised():
    reported = queue.Queue()

    def report(step):
        reported.put(step)
        raise ValueError

    async def on_a_loop():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as client:
            client.on_slow_step(0.3, report)
            await client.step(calls)

    with lanebreak.Endpoint("127.0.0.1:0", {"nap": lambda _: time.sleep(0.3), 7: lambda _: None}) as endpoint:
        calls = [(endpoint.address, 7, b""), (endpoint.address, "nap", b"")]
        endpoint.on_slow_step(0.3, report)
        endpoint.step(calls)
        list(endpoint.arrivals(calls))
        asyncio.run(on_a_loop())
        for step in [reported.get(timeout=20) for _ in range(3)]:
            assert [(call.peer, call.method) for call in step.calls] == [call[:2] for call in calls]
            assert step.calls[1].handler > 0.15 and step.calls[1].total == pytest.approx(step.duration)
        with pytest.raises(ValueError, match="0 or more"):
            endpoint.on_slow_step(-1, report)


@pytest.mark.parametrize("how", ["step", "step_into", "quorum", "arrivals"])
def test_the_time_for_which_a_loop_was_blocked_is_the_callers(how):
    """Every turn of the loop is slow. The last is the one between the step's end and its task's next line."""
    reported, is_blocked, turn = queue.Queue(), threading.Event(), 0.2

    def block():
        is_blocked.set()
        time.sleep(turn)
        asyncio.get_running_loop().call_soon(block)

    async def main(peer):
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as client:
            await client.connect(peer.address)
            client.on_slow_step(0, reported.put)
            client.metrics()
            call = peer.address, "held", b""
            ways = {
                "step": lambda: client.step([call]),
                "step_into": lambda: client.step_into([(*call, bytearray(1))]),
                "quorum": lambda: client.quorum([call], 1),
                "arrivals": lambda: anext(client.arrivals([call])),
            }
            asyncio.get_running_loop().call_soon(block)
            await ways[how]()
            return client.metrics()

    with lanebreak.Endpoint("127.0.0.1:0", {"held": lambda _: is_blocked.wait() and b""}) as peer:
        page, step = asyncio.run(main(peer)), reported.get(timeout=20)
    assert step.duration >= 2 * turn and step.calls[0].caller >= turn
    assert step.calls[0].total == pytest.approx(step.duration)
    assert float(re.search(r"step_duration_seconds_sum (\S+)", page)[1]) == pytest.approx(step.duration, 1e-3)


def test_a_calls_own_metadata_takes_the_place_of_its_steps():
    with lanebreak.Endpoint("127.0.0.1:0", {"tell": lambda request: request.metadata}) as endpoint:
        call = endpoint.address, "tell", b""
        assert endpoint.step([(*call, b"own"), call, (*call, b"")], metadata=b"all") == [b"own", b"all", b""]


def test_the_debug_log_needs_no_code(monkeypatch):
    monkeypatch.setenv("LANEBREAK_LOG", "lanebreak=debug")
    program = """if True:
        import lanebreak, logging.handlers, queue
        with lanebreak.Endpoint("127.0.0.1:0", {"two\\nlines": lambda _: None}) as endpoint:
            records = queue.Queue()
            logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
            endpoint.call(endpoint.address, "two\\nlines")
            while not records.get(timeout=20).getMessage().startswith("call{"):
                pass
    """
    assert re.search(r'call\{peer=127.0.0.1:\d+ method="two\\nlines"', run("-c", program).stderr)


def test_each_handlers_span_in_the_example_descends_from_its_own_call():
    spans = [json.loads(line) for line in run(EXAMPLES / "traced_step.py").stdout.splitlines()]
    names = {span["context"]["span_id"]: span["name"] for span in spans}
    parents = {span["name"]: names.get(span["parent_id"]) for span in spans}
    assert [(parents[f"serve {key}"], parents[f"get {key}"]) for key in "abc"] == [
        (f"get {key}", "step") for key in "abc"
    ]


def test_the_kv_example_runs_and_its_log_explains_its_slow_steps(monkeypatch):
    monkeypatch.delenv("LANEBREAK_LOG")
    done = run(EXAMPLES / "kv_service.py")
    assert "with no error" in done.stdout and done.stdout.count("at the barrier") == 4
    assert re.search(r'slowest: "get" at 127.0.0.1\d:7400 ', done.stderr)
