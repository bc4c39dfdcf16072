"""A transfer of an array that changes meanwhile delivers one version of it, or fails."""

import contextlib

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


def test_a_pull_delivers_one_version(store, array):
    store.insert("weights", array)
    with lanebreak.Endpoint("127.0.0.1:0") as server, lanebreak.Endpoint(**SLOW) as client:
        server.serve_memory(store)
        assert len(versions_in(client.pull(server.address, "weights", progress=changing(array)))) == 1


def test_a_resumed_pull_keeps_nothing_of_an_older_version(store, array, tmp_path):
    def stop(progress):
        if progress.done_bytes:
            raise InterruptedError

    store.insert("weights", array)
    with lanebreak.Endpoint("127.0.0.1:0") as server, lanebreak.Endpoint(**SLOW) as client:
        server.serve_memory(store)
        with contextlib.suppress(InterruptedError):
            client.pull_file(server.address, "weights", tmp_path / "copy", progress=stop)
        client.pull_file(server.address, "weights", tmp_path / "copy", progress=changing(array))
    assert len(versions_in((tmp_path / "copy").read_bytes())) == 1
