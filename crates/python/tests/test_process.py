"""Living in an interpreter: the GIL, Ctrl-C, fork and exit. Each test has a fresh one."""

import pytest
from support import counted, eventually, run_python


def test_the_lanes_move_and_drop_buffers_while_the_gil_is_held(peer):
    program = """
        import asyncio, ctypes, sys, lanebreak

        async def main():
            into, endpoint = bytearray(3_000_000), lanebreak.AsyncEndpoint("127.0.0.1:0")
            requests = [(sys.argv[1], "echo", bytearray(b"x") * size, into) for size in [100_000, len(into)]]
            step = asyncio.create_task(endpoint.step_into(requests[1:] + [(*requests[0][:3], bytearray(10))]))
            await asyncio.sleep(0)
            ctypes.PyDLL(None).usleep(2_200_000)  # It keeps the GIL until after the calls' deadline.
            filled, refused = await step
            print(filled, into.count(b"x"), type(refused).__name__)

        asyncio.run(main())
    """
    assert run_python(program, peer.address) == "3000000 3000000 ResponseTooLarge\n"


@pytest.mark.parametrize(
    "wait",
    [
        "lanebreak.Endpoint().call_into(sys.argv[1], 'hold', buffer, buffer)",
        "asyncio.run(lanebreak.AsyncEndpoint().call_into(sys.argv[1], 'hold', buffer, buffer))",
    ],
    ids=["blocking", "asyncio"],
)
def test_ctrl_c_interrupts_a_call_and_frees_its_buffer(client, peer, wait):
    program = f"""
        import asyncio, os, signal, sys, threading, time, lanebreak
        signal.signal(signal.SIGINT, signal.default_int_handler)

        def interrupt():
            with lanebreak.Endpoint() as watcher:
                while watcher.call(sys.argv[1], "counted", b"held") == b"0":
                    pass
            os.kill(os.getpid(), signal.SIGINT)

        buffer, began = bytearray(100_000), time.monotonic()
        threading.Thread(target=interrupt).start()
        try:
            {wait}
        except KeyboardInterrupt:
            buffer.clear()
            print("before the deadline:", time.monotonic() - began < 1.9)
    """
    assert run_python(program, peer.address) == "before the deadline: True\n"
    eventually(lambda: counted(client, peer, "released") == 1)


def test_a_forked_child_gets_a_clear_error_and_can_make_its_own_endpoint(peer):
    program = """
        import os, sys, lanebreak, lanebreak.lmcache
        peer, large = sys.argv[1], bytes(2_000_000)
        with lanebreak.Endpoint() as endpoint:
            connector, kept = lanebreak.lmcache.Connector([peer]), endpoint.call(peer, "echo", large)
            if os.fork() == 0:
                for use in lambda: endpoint.call(peer, "echo"), lambda: connector.submit_batch_exists(["k"]):
                    try:
                        use()
                    except lanebreak.errors.ForkError as error:
                        print("make a new endpoint" in str(error))
                print(lanebreak.Endpoint().call(peer, "echo", kept) == large)
                sys.exit()  # It leaves the `with`, and drops all that it inherited.
            print(os.wait()[1], endpoint.call(peer, "echo", large) == large)
    """
    assert run_python(program, peer.address) == "True\nTrue\nTrue\n0 True\n"


def test_a_forked_child_cannot_take_the_wake_up_of_its_parents_connector(peer):
    program = """
        import os, sys, lanebreak.lmcache, pytest
        connector = lanebreak.lmcache.Connector([sys.argv[1]])
        if os.fork() == 0:
            pytest.raises(lanebreak.errors.ForkError, connector.drain_completions)
            os._exit(0)
        print(os.wait()[1])
    """
    assert run_python(program, peer.address) == "0\n"


def test_a_descendant_with_its_ancestors_very_id_is_still_another_process(peer):
    program = """
        import ctypes, os, sys, threading, lanebreak.lmcache, pytest

        def go_on_as_process_1():
            for is_apart in [False, True]:
                if is_apart and ctypes.CDLL(None).unshare(0x20000000):
                    print("skip", flush=True)
                    os._exit(0)
                if os.fork():
                    os._exit(bool(os.wait()[1]))

        go_on_as_process_1()
        endpoint, connector = lanebreak.Endpoint(), lanebreak.lmcache.Connector([sys.argv[1]])
        go_on_as_process_1()
        pytest.raises(lanebreak.errors.ForkError, connector.drain_completions)
        pytest.raises(lanebreak.errors.ForkError, endpoint.call, sys.argv[1], "echo")
        lanebreak.Endpoint().call(sys.argv[1], "echo")
        print(os.getpid(), "lanebreak-janitor" in [it.name for it in threading.enumerate()], flush=True)
        os._exit(0)
    """
    if (output := run_python(program, peer.address)) == "skip\n":
        pytest.skip("it needs root, to make a PID namespace")
    assert output == "1 True\n"


@pytest.mark.parametrize("then", ["del endpoint", "pass"])
def test_a_closed_endpoint_keeps_no_descriptors(then):
    program = f"""
        import os, lanebreak
        before = len(os.listdir("/proc/self/fd"))
        with lanebreak.Endpoint("127.0.0.1:0") as endpoint:
            endpoint.connect(endpoint.address)
        {then}
        print(len(os.listdir("/proc/self/fd")) - before)
    """
    assert run_python(program) == "0\n"


def test_a_closed_server_keeps_no_descriptors_once_its_threads_have_left():
    program = """
        import os, time, lanebreak, pytest

        def count(request):
            yield b"one"

        before = len(os.listdir("/proc/self/fd"))
        with lanebreak.Endpoint("127.0.0.1:0", {"echo": lambda request: request.body, "count": count}) as endpoint:
            endpoint.serve_memory(lanebreak.MemoryStore(10**7))
            endpoint.call(endpoint.address, "echo", bytes(1_000_000))
            endpoint.push(endpoint.address, "name", bytes(1_000_000))
            assert len(list(endpoint.stream(endpoint.address, "count", b""))) == 1
        endpoint.handle("late", print)
        pytest.raises(lanebreak.errors.Closed, endpoint.call, endpoint.address, "echo", b"")
        until = time.monotonic() + 20
        while (kept := len(os.listdir("/proc/self/fd")) - before) and time.monotonic() < until:
            time.sleep(0.01)
        print(kept)
    """
    assert run_python(program) == "0\n"


def test_the_interpreter_exits_cleanly_with_calls_and_handlers_under_way():
    program = """
        import threading, lanebreak
        server = lanebreak.Endpoint("127.0.0.1:0", {"echo": lambda request: bytearray(request.body)})
        client, calling = lanebreak.Endpoint(), threading.Semaphore(0)

        def call(size):
            while True:
                client.step([(server.address, "echo", bytearray(size))])
                calling.release()

        for size in [10, 100_000, 2_000_000]:
            threading.Thread(target=call, args=[size], daemon=True).start()
        for _ in range(50):
            calling.acquire()
    """
    for _ in range(5):
        run_python(program)


def test_the_interpreter_exits_cleanly_during_a_daemon_threads_first_long_call():
    # The exit kills a daemon thread when it next wants the GIL, which crashes if native code has called into Python.
    program = """
        import threading, time, lanebreak
        endpoint = lanebreak.Endpoint()
        call = lambda: (time.sleep(0.02), endpoint.step([(endpoint.address, "none", bytes(100_000))]))
        threading.Thread(target=call, daemon=True).start()

        def never_finish_starting(_):
            while True:
                time.sleep(0.0001)

        threading.Thread.start = never_finish_starting
        time.sleep(0.05)
    """
    run_python(program)


@pytest.mark.parametrize(
    "work",
    [
        "endpoint.send(peer, 'sink', Tensor(slow=True))",
        "endpoint.send(peer, 'sink', Tensor(size=10))",
        "endpoint.send(peer, 'sink', Tensor())",
        "endpoint.call(peer, 'tensor')",
        "endpoint.pull_file(peer, 'object', SlowPath())",
    ],
    ids=["adapting", "releasing a copy", "releasing a loan", "releasing a response", "reading a path"],
)
def test_the_interpreter_exits_cleanly_while_native_code_has_called_python_in_a_daemon_thread(work):
    program = f"""
        import sys, threading, time, types, lanebreak
        inside = threading.Event()

        def dawdle():
            inside.set()
            for _ in range(100):
                time.sleep(0.001)

        class Array(bytearray):
            __del__ = lambda _: dawdle()

        class SlowPath:
            __fspath__ = lambda _: dawdle() or "unused"

        class Tensor:
            is_cpu = is_contiguous = detach = as_strided = numel = view = lambda self, *_: self

            def __init__(self, size=100_000, slow=False):
                self.numpy = lambda: dawdle() or bytes(size) if slow else Array(size)

        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.05)  # Daemon threads are being killed by now.

        sys.modules["torch"] = types.SimpleNamespace(Tensor=Tensor, uint8=None)
        sys.modules["slow exit"] = SlowExit()
        endpoint = lanebreak.Endpoint("127.0.0.1:0", dict(sink=lambda _: None, tensor=lambda _: Tensor()))
        endpoint.serve_memory(lanebreak.MemoryStore(0))
        peer = endpoint.address

        def work():
            while True:
                try:
                    {work}
                except lanebreak.TransferError:
                    pass

        threading.Thread(target=work, daemon=True).start()
        inside.wait()
    """
    run_python(program)


@pytest.mark.parametrize("threshold", range(1, 8))
@pytest.mark.parametrize("collecting_in", ["_serve_all", "call"], ids=["taking a request", "raising"])
def test_the_interpreter_exits_cleanly_while_a_daemon_thread_collects_garbage(collecting_in, threshold):
    # The threshold decides which allocation sets the collector off. With some, it is one of native code's.
    program = f"""
        import gc, sys, threading, time, lanebreak
        inside, hoard = threading.Event(), []

        def dawdle(*_):
            frame = sys._getframe().f_back
            if frame and frame.f_code.co_name == "{collecting_in}" and not inside.is_set():
                inside.set()
                for _ in range(100):
                    time.sleep(0.001)

        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.05)

        def use_up_spare_tuples(request):
            hoard.extend((request, number, number) for number in range(2_500))

        def work():
            while True:
                try:
                    endpoint.call(endpoint.address, "sink", timeout={5 if collecting_in == "call" else 2})
                except ValueError as error:
                    hoard.append(error)

        sys.modules["slow exit"] = SlowExit()
        endpoint = lanebreak.Endpoint("127.0.0.1:0", dict(sink=use_up_spare_tuples))
        gc.callbacks.append(dawdle)
        gc.set_threshold({threshold})
        threading.Thread(target=work, daemon=True).start()
        inside.wait(0.5)
    """
    run_python(program)


def test_an_exit_handler_can_still_be_served_by_daemon_threads():
    program = """
        import atexit
        atexit.register(lambda: print(bytes(endpoint.call(endpoint.address, "echo", b"last"))))
        import lanebreak
        endpoint = lanebreak.Endpoint("127.0.0.1:0", {"echo": lambda request: request.body})
    """
    assert run_python(program) == "b'last'\n"


def test_an_endpoint_that_is_forgotten_frees_its_ports_and_threads():
    program = """
        import threading, lanebreak
        address = lanebreak.Endpoint("127.0.0.1:0", {"echo": print}).address
        lanebreak.Endpoint(address)
        for thread in threading.enumerate():
            if thread.name == "lanebreak-handler":
                thread.join()
    """
    run_python(program)
