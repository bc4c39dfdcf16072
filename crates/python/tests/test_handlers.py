"""Nothing that the application's code raises ends the serving."""

import asyncio
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from support import eventually, run_python

import lanebreak
from lanebreak import errors


class Wordless(Exception):
    def __str__(self):
        raise GeneratorExit


class StatusWithoutCode(lanebreak.Status):
    def __init__(self):
        pass


def raising(error):
    def handler(_):
        raise error

    return handler


def look_up_a_long_key(_):
    """Its KeyError cannot be put in words, since the key has too many digits."""
    return {}[1 << 20_000]


def echo(request):
    return request.body


FAILING = {
    "cancelled": raising(asyncio.CancelledError),
    "long key": look_up_a_long_key,
    "wordless": raising(Wordless),
    "status without code": raising(StatusWithoutCode),
    "unloggable": raising(LookupError),
}


@pytest.fixture(autouse=True)
def failing_log(monkeypatch):
    def refuse(record):
        if record.args == ("unloggable",):
            raise OSError("the disk is full")

    monkeypatch.setattr(logging.getLogger("lanebreak"), "filters", [refuse])


def check_serving_goes_on(client, address, method):
    for _ in range(2):
        with pytest.raises(errors.HandlerFailed, match="Error|Wordless|StatusWithoutCode"):
            client.call(address, method)
    assert client.call(address, "echo", b"still") == b"still"


@pytest.mark.parametrize("method", FAILING)
def test_a_handler_thread_goes_on_serving_whatever_a_handler_raises(client, method):
    with lanebreak.Endpoint("127.0.0.1:0", FAILING | {"echo": echo}, handler_threads=1) as server:
        check_serving_goes_on(client, server.address, method)


@pytest.mark.parametrize("method", FAILING)
def test_an_event_loop_goes_on_serving_whatever_a_plain_handler_raises(client, method):
    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", FAILING | {"echo": echo}) as server:
            await asyncio.to_thread(check_serving_goes_on, client, server.address, method)

    asyncio.run(main())


@pytest.mark.parametrize("error", [Wordless, StatusWithoutCode, BaseException])
def test_the_caller_of_a_coroutine_is_told_whatever_it_raises(error):
    async def fail(_):
        raise error

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"fail": fail}) as endpoint:
            with pytest.raises(errors.HandlerFailed, match=error.__name__):
                await endpoint.call(endpoint.address, "fail")

    asyncio.run(main())


def test_ctrl_c_in_a_plain_handler_stops_the_loop_which_serves_again_when_it_runs_again():
    async def start():
        return lanebreak.AsyncEndpoint("127.0.0.1:0", {"stop": raising(KeyboardInterrupt), "echo": echo})

    loop = asyncio.new_event_loop()
    endpoint = loop.run_until_complete(start())
    try:
        call = loop.create_task(endpoint.call(endpoint.address, "stop"))
        with pytest.raises(KeyboardInterrupt):
            loop.run_until_complete(call)
        with pytest.raises(errors.HandlerFailed):
            loop.run_until_complete(asyncio.wait_for(call, 20))
        assert loop.run_until_complete(endpoint.call(endpoint.address, "echo", b"still")) == b"still"
    finally:
        endpoint.close()
        loop.close()


def begun_after_one_that(does, ask, shape=lambda handler: handler):
    """Five requests wait for a blocked loop. Gives the time left as each coroutine began, and what each caller got."""
    begun, asked = [], []

    async def handler(request):
        begun.append(request.time_left)
        if len(begun) == 1:
            does(server, request)

    def result():
        try:
            return ask(server.address)
        except errors.CallError as error:
            return error

    async def main():
        nonlocal server
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"work": shape(handler)}) as server:
            asked.extend(pool.submit(result) for _ in range(5))
            time.sleep(0.2)
            await asyncio.wait(map(asyncio.wrap_future, asked))

    server = None
    with ThreadPoolExecutor(5) as pool:
        asyncio.run(main())
    return begun, [each.result() for each in asked]


def as_an_object(handler):
    class Service:
        async def __call__(self, request):
            await handler(request)

    return Service()


def behind_a_plain_function(handler):
    return lambda request: handler(request)


@pytest.mark.parametrize(
    "shape", [lambda handler: handler, partial, as_an_object, behind_a_plain_function, lanebreak.long_running]
)
def test_a_coroutine_does_not_begin_after_its_deadline_behind_one_that_holds_the_loop(client, shape):
    def compute(_, request):
        time.sleep(request.time_left + 0.3)

    call = client.long_call if shape is lanebreak.long_running else client.call
    begun, _ = begun_after_one_that(compute, lambda peer: call(peer, "work", timeout=1), shape)
    assert min(begun) > 0


@pytest.mark.parametrize(
    ("how", "shape"),
    [
        ("send", partial),
        ("call", partial),
        ("send", behind_a_plain_function),
        ("long_call", lanebreak.long_running),
    ],
)
def test_a_coroutine_that_never_began_is_not_said_to_have_run(client, how, shape):
    def stop(*_):
        # As a program does that shuts down in its own way.
        for task in asyncio.all_tasks():
            if task.get_coro().__name__ != "main":
                task.cancel()

    begun, results = begun_after_one_that(stop, lambda peer: getattr(client, how)(peer, "work", b""), shape)
    assert sum(not isinstance(it, errors.NotExecuted | errors.OutcomeUnknown) for it in results) == len(begun)


def test_a_coroutine_does_not_begin_once_its_endpoint_has_closed(client):
    begun, _ = begun_after_one_that(lambda server, _: server.close(), lambda peer: client.call(peer, "work"))
    assert len(begun) == 1


def test_a_generator_does_not_begin_once_its_endpoint_has_closed():
    program = """
        import asyncio, contextlib, lanebreak, os, time

        async def work(_):
            begun.append(True)
            # The thread that ends the streams gets no core for now.
            core = [min(os.sched_getaffinity(0))]
            for thread in [0, *streams_threads]:
                os.sched_setaffinity(thread, core)
            for thread in streams_threads:
                os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
            streams_threads.clear()
            server.close()
            closed.set()
            yield b""

        async def main():
            global server
            server = lanebreak.AsyncEndpoint("127.0.0.1:0", {"work": work})
            while not streams_threads:
                for thread in os.listdir("/proc/self/task"):
                    with contextlib.suppress(OSError), open(f"/proc/self/task/{thread}/comm") as name:
                        streams_threads.extend([int(thread)] * (name.read() == "lb-generators\\n"))
            with lanebreak.Endpoint() as client:
                streams = [client.stream(server.address, "work") for _ in range(5)]
                time.sleep(0.2)
                await closed.wait()
            print(len(begun), flush=True)

        begun, streams_threads, closed = [], [], asyncio.Event()
        asyncio.run(main())
    """
    assert run_python(program) == "1\n"


def test_a_generator_does_not_begin_between_its_deadline_and_the_timer_that_ends_it():
    program = """
        import asyncio, contextlib, ctypes, lanebreak, os, signal, time

        async def work(request):
            begun.append(request.time_left)
            yield b""

        def stop_the_timers():
            # Their thread sleeps in the handler of a signal, for as many seconds as that has for a number.
            libc = ctypes.CDLL(None)
            libc.signal(signal.SIGINT, libc.sleep)
            for thread in os.listdir("/proc/self/task"):
                with contextlib.suppress(OSError), open(f"/proc/self/task/{thread}/comm") as name:
                    if name.read() == "lb-generators\\n":
                        libc.tgkill(os.getpid(), int(thread), signal.SIGINT)

        async def main():
            async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"work": work}) as server:
                with lanebreak.Endpoint() as client:
                    streams = [client.stream(server.address, "work", timeout=0.5) for _ in range(5)]
                    time.sleep(0.2)
                    stop_the_timers()
                    # Every stream that has reached the loop's queue is then late.
                    time.sleep(0.6)
                    await asyncio.sleep(0.2)
                    print(begun, flush=True)

        begun = []
        asyncio.run(main())
    """
    assert run_python(program) == "[]\n"


def test_a_drain_ends_though_the_program_keeps_a_task_that_it_cancelled_before_its_stream_began():
    cancelled = []

    async def work(_):
        return b"done"

    def cancel_the_first(loop, coroutine, **keywords):
        task = asyncio.Task(coroutine, loop=loop, **keywords)
        if coroutine.__name__ == "_pour_in_task" and not cancelled:
            cancelled.append(task)
            task.cancel()
        return task

    async def main():
        asyncio.get_running_loop().set_task_factory(cancel_the_first)
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"work": lanebreak.long_running(work)}) as endpoint:
            call = asyncio.create_task(endpoint.long_call(endpoint.address, "work"))
            await asyncio.to_thread(eventually, lambda: cancelled)
            await asyncio.wait_for(endpoint.drain(), 20)
            await asyncio.gather(call, return_exceptions=True)

    asyncio.run(main())


def test_an_endpoint_serves_though_its_first_handler_was_refused(client):
    with pytest.raises(TypeError):
        client.handle(b"echo", echo)
    client.handle("echo", echo)
    assert client.call(client.address, "echo", b"served") == b"served"


def test_warnings_go_on_after_the_log_has_raised():
    program = """
        import logging, queue
        from lanebreak import _janitor, _native, _threads

        warnings, logged = queue.Queue(), queue.Queue()
        _native.next_log_line = lambda: (logging.WARNING, warnings.get())
        logging.getLogger("lanebreak").addFilter(lambda record: logged.put(1 // int(record.args[0])))
        _threads.start("log", _janitor._pass_on_log)
        warnings.put("0"), warnings.put("1")
        print(logged.get(timeout=20))
    """
    assert run_python(program) == "1\n"
