"""A message has the bytes that its buffer had when it was handed over, whatever is written there afterwards."""

import asyncio
import mmap
import pickle
import threading

import numpy
import pytest
from support import can_resize, eventually, pattern, run_python

import lanebreak
from lanebreak import Lent, Pages, _native

LENGTH, CALLS = 100_000, 16


def read_only(array):
    view = array[:]
    view.flags.writeable = False
    return view


def through_a_store(array):
    (store := lanebreak.MemoryStore(0)).insert("array", array)
    return store.get("array")


FORMS = {
    "array": lambda array: array,
    "read-only view": lambda array: memoryview(array).toreadonly(),
    "read-only array": read_only,
    "parts": lambda array: [array[:10], bytes(array[10:20_000]), array[20_000:]],
    "pages": lambda array: Pages(array, 1_000, range(LENGTH // 1_000)[::-1]),
    "store": through_a_store,
}


def filled(array, number):
    array[:] = number
    return array


def expected(length=LENGTH):
    return [bytes([number]) * length for number in range(CALLS)]


def numbered(address):
    return [(address, "fill", bytes([number])) for number in range(CALLS)]


@pytest.mark.parametrize("form", FORMS)
def test_a_handler_may_reuse_its_array(client, form):
    array = numpy.empty(LENGTH, "u1")
    handlers = {"fill": lambda request: FORMS[form](filled(array, request.body[0]))}
    with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1) as server:
        assert client.step(numbered(server.address)) == expected()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug-a-response-that-is-unlocked-before-its-return-can-change"
)
def test_threads_may_share_an_array_under_a_lock(client):
    array, lock, both_have_filled = numpy.empty(LENGTH, "u1"), threading.Lock(), threading.Barrier(2)

    def fill(request):
        try:
            with lock:
                return filled(array, request.body[0])
        finally:
            both_have_filled.wait(20)  # Stands for a switch of threads as the lock is released.

    with lanebreak.Endpoint("127.0.0.1:0", {"fill": fill}) as server:
        assert client.step(numbered(server.address)[:2]) == expected()[:2]


@pytest.mark.parametrize("length", [100, LENGTH])
def test_coroutines_that_end_in_one_turn_of_the_loop_may_share_an_array(length):
    async def main():
        array, waiting, all_wait = numpy.empty(length, "u1"), [], asyncio.Event()

        async def fill(request):
            waiting.append(request)
            if len(waiting) == CALLS:
                all_wait.set()
            await all_wait.wait()
            return filled(array, request.body[0])

        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"fill": fill}) as endpoint:
            assert await endpoint.step(numbered(endpoint.address)) == expected(length)

    asyncio.run(main())


def test_a_handler_may_resize_the_bytearray_that_it_last_returned(client):
    buffer = bytearray()

    def fill(request):
        buffer.clear()
        buffer.extend(bytes(request.body) * LENGTH)
        return buffer

    with lanebreak.Endpoint("127.0.0.1:0", {"fill": fill}, handler_threads=1) as server:
        assert client.step(numbered(server.address)) == expected()


@pytest.mark.parametrize("length", [100, LENGTH])
@pytest.mark.parametrize(
    "start",
    [
        lambda endpoint, peer, array: endpoint.call(peer, "keep", array),
        lambda endpoint, peer, array: endpoint.call(peer, "keep", request=[array]),
        lambda endpoint, peer, array: endpoint.call_into(peer, "keep", array, bytearray(1)),
        lambda endpoint, peer, array: endpoint.send(peer, "keep", array),
        lambda endpoint, peer, array: endpoint.long_call(peer, "keep for long", array),
        lambda endpoint, peer, array: endpoint.step([(peer, "keep", array, b"metadata")]),
        lambda endpoint, peer, array: endpoint.quorum([(peer, "keep", array)], 1),
        lambda endpoint, peer, array: endpoint.step_into(calls=[(peer, "keep", array, bytearray(1))]),
    ],
)
def test_a_request_may_be_reused_before_its_call_is_awaited(start, length):
    array, kept = numpy.empty(length, "u1"), []

    def keep(request):
        kept.append(bytes(request.body))

    async def main():
        handlers = {"keep": keep, "keep for long": lanebreak.long_running(keep)}
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", handlers) as endpoint:
            await asyncio.gather(*(start(endpoint, endpoint.address, filled(array, n)) for n in range(CALLS)))

    asyncio.run(main())
    assert sorted(kept) == expected(length)


@pytest.mark.parametrize("length", [100, LENGTH])
def test_a_generator_of_calls_may_reuse_its_array(client, peer, length):
    array = numpy.empty(length, "u1")
    assert client.step((peer.address, "echo", filled(array, n)) for n in range(CALLS)) == expected(length)


def test_requests_are_free_once_arrivals_has_returned(client, peer):
    buffer = bytearray(pattern(LENGTH))
    arrivals = client.arrivals([(peer.address, "echo", buffer)] * CALLS)
    assert can_resize(buffer)
    buffer[:] = bytes(LENGTH)
    assert [response for _, response in arrivals] == [pattern(LENGTH)] * CALLS


def test_only_memory_that_nothing_can_write_to_is_shared(client, peer, tmp_path):
    constant, received = pattern(LENGTH), client.call(peer.address, "pattern", b"%d" % LENGTH)
    for buffer in [constant, memoryview(constant)[5:], received, numpy.frombuffer(received, "f4")[5:]]:
        assert _native.snapshot([bytearray(1), buffer])[1] is buffer
    (path := tmp_path / "file").write_bytes(constant)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapped:
        # NumPy unpickles an array into a `bytes`, which it then writes to.
        for buffer in [mapped, read_only(pickle.loads(pickle.dumps(numpy.ones(LENGTH), protocol=4)))]:
            assert _native.snapshot([bytearray(1), buffer])[1] is not buffer


@pytest.mark.parametrize(
    ("statement", "copies"),
    [
        ("fetch('lent')", 0),
        ("fetch('constant')", 0),
        ("fetch('array')", 1),
        ("client.step([(server.address, 'none', array)])", 0),
        ("asyncio.run(waiting.call(server.address, 'none', lanebreak.Lent(array)))", 0),
        ("client.step((server.address, 'none', array) for _ in range(3))", 1),
    ],
)
def test_how_many_copies_a_message_takes(statement, copies):
    """No message arrives: its method is unknown, or the room for it is too small."""
    program = f"""
        import asyncio, contextlib, re, lanebreak
        peak = lambda: int(re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]) * 1024
        array, constant = bytearray(b"x") * 64_000_000, b"x" * 64_000_000
        handlers = dict(lent=lambda _: lanebreak.Lent(array), constant=lambda _: constant, array=lambda _: array)
        server = lanebreak.Endpoint("127.0.0.1:0", handlers)
        client, waiting = lanebreak.Endpoint("127.0.0.1:0"), lanebreak.AsyncEndpoint("127.0.0.1:0")
        fetch = lambda method: client.call_into(server.address, method, b"", bytearray(1))
        before = peak()
        with contextlib.suppress(lanebreak.errors.ResponseTooLarge, lanebreak.errors.UnknownMethod):
            {statement}
        print(round((peak() - before) / len(array)))
    """
    assert int(run_python(program)) == copies


def test_a_lent_message_comes_back_from_a_step_with_an_unusable_one(client):
    returned = threading.Event()
    requests = [Lent(bytearray(LENGTH), returned.set), "text"]
    with pytest.raises(TypeError, match="encode"):
        client.step((client.address, "echo", request) for request in requests)
    eventually(returned.is_set)


def test_responses_from_an_array_that_has_not_changed_share_one_copy():
    """The memory has room for three copies. All handlers return in one turn of the loop."""

    async def main():
        shard, waiting, all_wait = numpy.ones(1_000_000, "u1"), [], asyncio.Event()

        async def get(request):
            waiting.append(request)
            if len(waiting) == CALLS:
                all_wait.set()
            await all_wait.wait()
            return shard

        async with (
            lanebreak.AsyncEndpoint("127.0.0.1:0", {"get": get}, memory_bytes=4_000_000) as server,
            lanebreak.AsyncEndpoint("127.0.0.1:0") as client,
        ):
            responses = await client.step([(server.address, "get", b"")] * CALLS)
            assert [it for it in responses if it != shard.data] == []

    asyncio.run(main())
