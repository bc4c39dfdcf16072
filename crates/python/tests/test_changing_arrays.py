"""A transfer of an array that changes meanwhile delivers one version of it, or fails."""

import asyncio
import contextlib
import threading
from functools import partial

import numpy
import pytest

import lanebreak
from lanebreak import errors

LENGTH = 12_000_000
# At this rate a transfer lasts for a second, and reports its progress ten times.
SLOW = {"link_gbps": 0.1}


def changing(array):
    """A `progress` that fills the array with twos, once, after some of its ones have arrived."""

    def progress(now):
        if now.done_bytes and array[0] == 1:
            array.fill(2)

    return progress


def versions_in(buffer):
    return numpy.flatnonzero(numpy.bincount(numpy.frombuffer(buffer, "u1"))).tolist()


@pytest.fixture
def array():
    return numpy.ones(LENGTH, "u1")


@pytest.fixture
def store():
    return lanebreak.MemoryStore(10 * LENGTH)


def through(store, array):
    store.insert("own", array)
    return store.get("own")


@pytest.mark.parametrize("view", [lambda _, it: it, lambda _, it: memoryview(it).toreadonly(), through])
def test_a_push_stores_one_version_or_keeps_the_old_object(client, store, array, view):
    store.insert("weights", b"\0")
    with lanebreak.Endpoint("127.0.0.1:0", **SLOW) as server:
        server.serve_memory(store)
        try:
            client.push(server.address, "weights", view(store, array), progress=changing(array))
        except errors.ObjectChanged:
            assert store.get("weights") == b"\0"
        else:
            # On a busy machine, the first report may come after the last comparison.
            assert versions_in(store.get("weights")) == [1]
        client.push(server.address, "weights", array)
    assert store.get("weights") == array.data


def test_a_push_does_not_take_a_change_to_the_part_that_it_has_yet_to_send(client, store, array):
    with lanebreak.Endpoint("127.0.0.1:0", **SLOW) as server, contextlib.suppress(errors.ObjectChanged):
        server.serve_memory(store)
        client.push(server.address, "weights", array, progress=lambda _: array[-100:].fill(2))
        # On a busy machine, the first report may come after the last comparison.
        assert versions_in(store.get("weights")) == [1]


def test_a_pull_delivers_one_version(store, array):
    store.insert("weights", array)
    with lanebreak.Endpoint("127.0.0.1:0") as server, lanebreak.Endpoint(**SLOW) as client:
        server.serve_memory(store)
        # On a busy machine, the first report may come after the last comparison.
        with contextlib.suppress(errors.ObjectChanged):
            assert versions_in(client.pull(server.address, "weights", progress=changing(array))) == [1]


@pytest.mark.parametrize("changed", [slice(0, 1), slice(LENGTH // 2, None), slice(-1, None)])
def test_a_pull_of_an_array_that_has_changed_fails_until_that_is_inserted_again(
    client, store, array, changed
):
    store.insert("weights", array)
    array[changed] = 2
    with lanebreak.Endpoint("127.0.0.1:0") as server:
        server.serve_memory(store)
        with pytest.raises(errors.ObjectChanged):
            client.pull(server.address, "weights")
        store.insert("weights", array)
        assert client.pull(server.address, "weights") == array.data


def test_a_resumed_pull_keeps_nothing_of_an_older_version(store, array, tmp_path):
    def stop(progress):
        if progress.done_bytes:
            raise InterruptedError

    store.insert("weights", array)
    with lanebreak.Endpoint("127.0.0.1:0") as server, lanebreak.Endpoint(**SLOW) as client:
        server.serve_memory(store)
        with contextlib.suppress(InterruptedError):
            client.pull_file(server.address, "weights", tmp_path / "copy", progress=stop)
        array.fill(2)
        store.insert("weights", array)
        client.pull_file(server.address, "weights", tmp_path / "copy")
    assert versions_in((tmp_path / "copy").read_bytes()) == [2]


def pushing(store, scene):
    """Gives what `scene` returns for an `AsyncEndpoint`'s `push` to `store`."""

    async def main():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            endpoint.serve_memory(store)
            return await scene(partial(endpoint.push, endpoint.address))

    return asyncio.run(main())


@pytest.mark.parametrize(
    "change",
    [
        lambda it: it.__setitem__(0, 2),
        lambda it: it.__setitem__(-1, 2),
        lambda it: it.append(1),
        bytearray.clear,
    ],
)
def test_a_coroutines_push_fails_if_its_buffer_changes_before_it_begins(store, change):
    async def scene(push):
        pushed = push("weights", buffer := bytearray(b"\1") * 1_000_001)
        change(buffer)
        with pytest.raises(errors.ObjectChanged):
            await pushed
        assert store.get("weights") == b"\0"
        await push("weights", source=buffer)
        assert store.get("weights") == buffer

    store.insert("weights", b"\0")
    pushing(store, scene)


def test_a_coroutines_push_of_a_short_buffer_sends_what_it_was_given(store):
    buffer = numpy.empty(100, "u1")
    pushing(store, lambda push: asyncio.gather(*(push(f"{n}", buffer.fill(n) or buffer) for n in range(3))))
    assert [versions_in(store.get(f"{n}")) for n in range(3)] == [[0], [1], [2]]


def test_a_lent_array_is_pushed_and_returned(store, array):
    returned = threading.Event()
    pushing(store, lambda push: push("weights", lanebreak.Lent(array, returned.set)))
    assert store.get("weights") == array.data and returned.wait(20)


def test_a_lent_array_is_returned_by_a_push_that_has_a_mistake(client, array):
    for name, options in [(None, {}), ("weights", {"no_such_option": 1})]:
        returned = threading.Event()
        with pytest.raises(TypeError):
            client.push(client.address, name, lanebreak.Lent(array, returned.set), **options)
        assert returned.wait(20)
