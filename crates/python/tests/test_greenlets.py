"""Under gevent and eventlet, a wait lets the other greenlets run, and the application's code runs among them."""

import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from support import run_python

import lanebreak

PATCHES = {
    "gevent": "from gevent import Timeout, kill, monkey; monkey.patch_all()",
    "eventlet": "import warnings; warnings.simplefilter('ignore')\n"
    "from eventlet import Timeout, kill, monkey_patch; monkey_patch()",
}
IMPORTS = """
import logging.handlers, os, queue, signal, sys, threading, time
import lanebreak
from concurrent.futures import ThreadPoolExecutor
"""


@pytest.fixture(params=PATCHES)
def run(request):
    """Runs a program in a patched interpreter, which has to print "done" at its end."""

    def run(program, before=""):
        text = "\n".join([before, PATCHES[request.param], IMPORTS, textwrap.dedent(program), "print('done')"])
        assert run_python(text) == "done\n"

    return run


@pytest.mark.parametrize("before", ["", "import lanebreak"])
def test_calls_and_handlers_wait_for_each_other_on_one_real_thread(run, before):
    program = """
        barrier = threading.Barrier(8)
        def meet(_):
            barrier.wait()
            return b"%d" % threading.get_native_id()
        with lanebreak.Endpoint("127.0.0.1:0", {"meet": meet}) as it, ThreadPoolExecutor(8) as pool:
            found = pool.map(lambda _: int(bytes(it.call(it.address, "meet"))), range(8))
            assert set(found) == {os.getpid()}
    """
    run(program, before)


def test_streams_steps_and_transfers_work(run):
    run("""
        feed = queue.Queue()
        def relay(_):
            yield from iter(feed.get, None)
        def flood(_):
            yield from [bytes(100_000)] * 100
        handlers = {"relay": relay, "flood": flood, "echo": lambda request: request.body}
        with lanebreak.Endpoint("127.0.0.1:0", handlers) as it:
            items = it.stream(it.address, "relay")
            for item in b"one", b"two":
                feed.put(item)
                assert next(items) == item
            feed.put(None)
            assert list(items) == [] and len(list(it.stream(it.address, "flood"))) == 100
            calls = [(it.address, "echo", b"word")] * 100
            assert it.step(calls) == [b"word"] * 100 and len(list(it.arrivals(calls))) == 100
            it.serve_memory(lanebreak.MemoryStore(1 << 26))
            it.push(it.address, "name", data := os.urandom(5_000_000))
            assert bytes(it.pull(it.address, "name")) == data
            it.drain()
    """)


def test_a_reader_that_always_has_an_item_and_a_writer_that_always_has_room_give_way(run):
    run("""
        from itertools import count
        turns, seen_by_writer = 0, set()
        def take_turns():
            global turns
            for turns in count():
                time.sleep(0.0001)
        def work(seconds):
            until = time.monotonic() + seconds
            while time.monotonic() < until:
                pass
        def burst(_):
            for _ in range(640):
                work(0.0001)
                seen_by_writer.add(turns)
                yield b""
        threading.Thread(target=take_turns, daemon=True).start()
        with lanebreak.Endpoint("127.0.0.1:0", {"burst": burst}) as it:
            items, seen_by_reader = it.stream(it.address, "burst"), set()
            next(items)
            time.sleep(0.3)
            for _ in items:
                work(0.0001)
                seen_by_reader.add(turns)
        assert len(seen_by_writer) > 3 and len(seen_by_reader) > 3, (seen_by_writer, seen_by_reader)
    """)


def test_returns_reports_and_the_log_reach_greenlets(run, monkeypatch):
    monkeypatch.delenv("LANEBREAK_LOG")
    run("""
        returns, reports, records = queue.Queue(), queue.Queue(), queue.Queue()
        logging.basicConfig(level=logging.INFO, handlers=[logging.handlers.QueueHandler(records)])
        lend = lambda _: lanebreak.Lent(bytearray(100_000), lambda: returns.put(threading.get_native_id()))
        with lanebreak.Endpoint("127.0.0.1:0", {"lend": lend}) as it:
            it.on_slow_step(0, lambda _: reports.put(threading.get_native_id()))
            for _ in range(3):
                it.step([(it.address, "lend", b"")])
                assert returns.get() == reports.get() == os.getpid()
            while "a step of" not in records.get().getMessage():
                pass
    """)


@pytest.mark.parametrize("library", PATCHES)
def test_the_example_server_answers_while_it_waits(library, tmp_path, monkeypatch):
    (key_file := tmp_path / "key").touch(0o600)
    key_file.write_text(lanebreak.generate_key())
    monkeypatch.setenv("LANEBREAK_KEY_FILE", str(key_file))
    program = PATCHES[library] + "\n" + (Path(__file__).parents[1] / "examples/server.py").read_text()
    command = [sys.executable, "-c", program, "127.0.0.1:0"]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server,
        lanebreak.Endpoint() as client,
    ):
        try:
            assert client.call(server.stdout.readline().split()[-1], "shout", b"word") == b"WORD"
        finally:
            server.kill()


def test_a_timeout_cancels_its_call(run):
    run("""
        import greenlet
        main, cancelled = greenlet.getcurrent(), threading.Event()
        def wait(request):
            kill(main, Timeout())
            while not request.cancelled:
                time.sleep(0.001)
            cancelled.set()
        with lanebreak.Endpoint("127.0.0.1:0", {"wait": lanebreak.long_running(wait)}) as it:
            try:
                it.long_call(it.address, "wait")
            except Timeout:
                cancelled.wait()
    """)


@pytest.mark.parametrize("where", ["in a handler", "in the hub"])
def test_ctrl_c_reaches_the_main_greenlet_which_can_go_on_calling(run, where):
    run(f"""
        logging.disable()
        sys.stderr = open(os.devnull, "w")  # The hub prints the interrupt.
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        def hang(_):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            threading.Event().wait()
        handlers = dict(
            interrupt=lambda _: signal.raise_signal(signal.SIGALRM),
            hang=lanebreak.long_running(hang),
            echo=lambda request: request.body,
        )
        with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as it:
            try:
                it.long_call(it.address, "hang") if {where == "in the hub"} else it.call(it.address, "interrupt")
                raise AssertionError("it was not interrupted")
            except KeyboardInterrupt:
                assert it.call(it.address, "echo", b"still") == b"still"
    """)


@pytest.mark.parametrize("place", ["_drain", "_answer"])
@pytest.mark.parametrize("kind", ["TimeoutError", "Timeout"])
def test_calls_go_on_after_a_signals_handler_has_raised_in_one_of_the_packages_greenlets(run, place, kind):
    run(f"""
        sys.stderr = open(os.devnull, "w")  # The hub prints the exception.
        def land(frame, event, _):
            if event == "call" and frame.f_code.co_name == "{place}":
                landed.append(True)
                raise {kind}
        with lanebreak.Endpoint("127.0.0.1:0", dict(echo=lambda it: it.body), handler_threads=1) as it:
            landed = []
            signal.alarm(20)
            sys.setprofile(land)
            it.step([(it.address, "echo", b"")])
            assert landed and it.call(it.address, "echo", b"still") == b"still"
    """)


def test_a_child_of_fork_takes_none_of_its_parents_requests_and_makes_its_own_endpoint(run):
    run("""
        handlers = {"who": lambda _: b"%d" % os.getpid()}
        def check(it):
            assert {int(bytes(it.call(it.address, "who"))) for _ in range(100)} == {os.getpid()}
        parents = lanebreak.Endpoint("127.0.0.1:0", handlers)
        check(parents)
        if not (child := os.fork()):
            if "eventlet" in sys.modules:
                sys.modules["eventlet.hubs"].use_hub()  # Or its hub would share the parent's epoll.
            check(lanebreak.Endpoint("127.0.0.1:0", handlers))
            os._exit(0)
        check(parents)
        assert os.waitpid(child, 0)[1] == 0
    """)
