"""Every place that takes a buffer refuses one that cannot be used in place, whoever exports it."""

import asyncio
import contextlib
import ctypes
import pickle
import time
from types import SimpleNamespace

import numpy
import pyarrow
import pytest
from careless import Careless

import lanebreak
from lanebreak import Lent, Pages, errors
from lanebreak.lmcache import Connector

TABLE = [("id", "i8"), ("name", "O"), ("score", "f8")]
NUMBERS = [("a", "i8"), ("hidden", "i8"), ("b", "i8")]
PADDED = numpy.dtype([("a", "i1"), ("hidden", "i1"), ("b", "i4")], align=True)
SPACED = {"names": ["a", "b"], "formats": ["i8", "f8"], "itemsize": 24}
EXPORTERS = {"numpy": lambda it: it, "pyarrow": pyarrow.Tensor.from_numpy, "careless": Careless}


class Either(ctypes.Union):
    _fields_ = [("number", ctypes.c_int64), ("thing", ctypes.py_object)]


class Holder(ctypes.Structure):
    _fields_ = [("thing", ctypes.py_object)]


class Heir(Holder):
    _fields_ = [("number", ctypes.c_int64)]


class Plain(ctypes.Structure):
    _fields_ = [("small", ctypes.c_int8), ("large", ctypes.c_int32)]


def exported(arrays):
    return {
        f"{name} of {exporter}": lambda make=make, export=export: export(make())
        for name, make in arrays.items()
        for exporter, export in EXPORTERS.items()
    }


def matrix():
    return numpy.arange(12).reshape(3, 4)


UNFIT = exported(
    {
        "column": lambda: matrix()[:, 1],
        "transpose": lambda: matrix().T,
        "broadcast": lambda: numpy.lib.stride_tricks.as_strided(matrix(), (3, 4), (0, 8)),
    }
) | {
    "every other of ctypes": lambda: memoryview((ctypes.c_int64 * 12)())[::2],
    "broadcast of ctypes": lambda: numpy.lib.stride_tricks.as_strided((ctypes.c_int64 * 4)(), (3, 4), (0, 8)),
    "reversed": lambda: Careless(numpy.arange(12)[3::-1]),
    "columns around objects": lambda: numpy.zeros(2, TABLE)[["id", "score"]],
    "column before objects": lambda: numpy.zeros(2, TABLE)[["id"]],
    "one row around an object": lambda: numpy.zeros(2, TABLE)[["id", "score"]][0],
    "memoryview around objects": lambda: memoryview(numpy.zeros(2, TABLE)[["id", "score"]]),
    "pickle buffer around objects": lambda: pickle.PickleBuffer(numpy.zeros(2, TABLE)[["id", "score"]]),
    "careless around objects": lambda: Careless(numpy.zeros(2, TABLE)[["id", "score"]]),
    "columns around numbers": lambda: numpy.zeros(2, NUMBERS)[["a", "b"]],
    "careless around numbers": lambda: Careless(numpy.zeros(2, NUMBERS)[["a", "b"]]),
    "columns that look padded": lambda: numpy.zeros(2, PADDED)[["a", "b"]],
    "columns with a date": lambda: numpy.zeros(2, [*NUMBERS, ("when", "M8[s]")])[["a", "when"]],
    "ctypes structure with an object": Holder,
    "ctypes union with an object": Either,
    "ctypes unions with objects": Either * 2,
    "ctypes heir of an object": Heir,
}
READ_ONLY = exported({"read-only": lambda: numpy.frombuffer(bytes(bytearray(48)), "u1")}) | {
    "read-only pyarrow buffer": lambda: pyarrow.py_buffer(bytes(bytearray(48))),
    "read-only ctypes": lambda: memoryview((Plain * 6)()).toreadonly(),
}
# Nothing tells these from whole records with padding.
AMBIGUOUS = {
    f"columns of bytes viewed as {kind}": lambda kind=kind: numpy.zeros(48, "u1").view(kind)[["a", "b"]]
    for kind in [NUMBERS, PADDED, [("a", "i4"), ("hidden", "i4"), ("b", "f8")]]
} | {"spaced records in bytes": lambda: numpy.zeros(48, "u1").view(numpy.dtype(SPACED))}
FIT = exported({"matrix": lambda: numpy.zeros((2, 3)), "one row": lambda: numpy.zeros((4, 6))[1::5]}) | {
    "padded records": lambda: numpy.zeros(6, PADDED),
    "some padded records": lambda: numpy.zeros(9, PADDED)[3:],
    "padded records as attributes": lambda: numpy.zeros(6, PADDED).view(numpy.recarray),
    "padded records in bytes": lambda: numpy.zeros(48, "u1").view(PADDED),
    "padded records in a record": lambda: numpy.zeros(1, [("head", "i8"), ("rest", PADDED, 6)])["rest"],
    "spaced records": lambda: numpy.zeros(2, SPACED),
    "aligned spaced records in bytes": lambda: numpy.zeros(48, "u1").view(numpy.dtype(SPACED, align=True)),
    "all columns": lambda: numpy.zeros(2, NUMBERS)[["a", "hidden", "b"]],
    "ctypes structures": Plain * 6,
}


def served(ends, handler, ask):
    """Raises a handler's refusal as the other places do."""
    with lanebreak.Endpoint("127.0.0.1:0", {"it": handler}) as server:
        try:
            return ask(ends.client, server.address, "it")
        except errors.HandlerFailed as error:
            raise ValueError(str(error)) from None


def yielded(ends, buffer):
    def items(_):
        yield buffer

    return served(ends, items, lambda client, *call: list(client.stream(*call)))


def awaited(method, *arguments):
    async def run():
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
            return await getattr(endpoint, method)(*arguments)

    return asyncio.run(run())


def served_on_a_loop(buffer, ask):
    async def respond(_):
        return buffer

    async def run():
        handler = respond if ask == "call" else lanebreak.long_running(respond)
        async with lanebreak.AsyncEndpoint("127.0.0.1:0", {"it": handler}) as server:
            return await getattr(server, ask)(server.address, "it")

    try:
        return asyncio.run(run())
    except errors.HandlerFailed as error:
        raise ValueError(str(error)) from None


def completed(connector, _batch):
    while not connector.drain_completions():
        time.sleep(0.001)


SENDERS = {
    "call": lambda e, it: e.client.call(e.peer, "echo", it),
    "call_into": lambda e, it: e.client.call_into(e.peer, "echo", it, bytearray(200)),
    "list": lambda e, it: e.client.call(e.peer, "echo", [b"head", it]),
    "pages": lambda e, it: e.client.call(e.peer, "echo", Pages(it, 2, [1])),
    "lent": lambda e, it: e.client.call(e.peer, "echo", Lent(it, lambda: None)),
    "send": lambda e, it: e.client.send(e.peer, "echo", it),
    "step": lambda e, it: e.client.step([(e.peer, "echo", it)]),
    "step_into": lambda e, it: e.client.step_into([(e.peer, "echo", it, bytearray(200))]),
    "arrivals": lambda e, it: list(e.client.arrivals([(e.peer, "echo", it)])),
    "quorum": lambda e, it: e.client.quorum([(e.peer, "echo", it)], 1),
    "stream": lambda e, it: list(e.client.stream(e.peer, "items", it)),
    "long_call": lambda e, it: e.client.long_call(e.peer, "long", it),
    "asyncio": lambda e, it: awaited("call", e.peer, "echo", it),
    "response": lambda e, it: served(e, lambda _: it, lanebreak.Endpoint.call),
    "long response": lambda e, it: served(
        e, lanebreak.long_running(lambda _: it), lanebreak.Endpoint.long_call
    ),
    "item": yielded,
    "coroutine's response": lambda _, it: served_on_a_loop(it, "call"),
    "coroutine's item": lambda _, it: served_on_a_loop(it, "long_call"),
    "push": lambda e, it: e.client.push(e.peer, "pushed", it),
    "insert": lambda e, it: lanebreak.MemoryStore(1_000).insert("inserted", it),
    "cache": lambda e, it: e.cache.set(["stored"], [it]),
    "connector": lambda e, it: completed(e.connector, e.connector.submit_batch_set(["stored"], [it])),
}
FILLERS = {
    "call_into": lambda e, it: e.client.call_into(e.peer, "echo", b"", it),
    "list": lambda e, it: e.client.call_into(e.peer, "echo", b"", [bytearray(1), it]),
    "pages": lambda e, it: e.client.call_into(e.peer, "echo", b"", Pages(it, 2, [1])),
    "step_into": lambda e, it: e.client.step_into([(e.peer, "echo", b"", it)]),
    "asyncio": lambda e, it: awaited("call_into", e.peer, "echo", b"", it),
    "pull_into": lambda e, it: e.client.pull_into(e.peer, "empty", it),
    "cache": lambda e, it: e.cache.get_into(["absent"], [it]),
    "connector": lambda e, it: completed(e.connector, e.connector.submit_batch_get(["absent"], [it])),
}


@pytest.fixture
def ends(client, start_cache):
    def items(request):
        yield request.body

    handlers = {
        "echo": lambda it: it.body,
        "items": items,
        "long": lanebreak.long_running(lambda it: it.body),
    }
    store, servers = lanebreak.MemoryStore(1 << 20), [start_cache("1MiB").address]
    store.insert("empty", b"")
    with (
        lanebreak.Endpoint("127.0.0.1:0", handlers) as server,
        lanebreak.Cache(servers, timeout=2, streams=1) as cache,
        contextlib.closing(Connector(servers, timeout=2, streams=1)) as connector,
    ):
        server.serve_memory(store)
        yield SimpleNamespace(client=client, peer=server.address, cache=cache, connector=connector)


def accepted(ends, places, buffers):
    """Nothing is written to the buffers, so one that is wrongly accepted does not crash the test."""
    for place, use in places.items():
        for kind, make in buffers.items():
            buffer = make()
            try:
                use(ends, buffer)
            except (TypeError, ValueError) as error:
                assert "C-contiguous" in str(error) or "serialize it" in str(error), (place, kind)
            else:
                yield place, kind


def test_a_buffer_that_is_not_just_its_data_is_never_sent(ends):
    assert list(accepted(ends, SENDERS, UNFIT)) == []


def test_a_buffer_that_is_read_only_or_not_just_its_data_is_never_filled(ends):
    assert list(accepted(ends, FILLERS, UNFIT | READ_ONLY | AMBIGUOUS)) == []


def test_metadata_is_bytes_and_no_other_buffer(ends):
    for make in UNFIT.values():
        with pytest.raises(TypeError):
            ends.client.call(ends.peer, "echo", metadata=make())
        with pytest.raises(TypeError):
            ends.client.step([(ends.peer, "echo", b"", make())])


def test_contiguous_buffers_of_the_same_exporters_are_taken_everywhere(ends):
    for places, buffers in [(SENDERS, FIT | READ_ONLY | AMBIGUOUS), (FILLERS, FIT)]:
        assert list(accepted(ends, places, buffers)) == [
            (place, kind) for place in places for kind in buffers
        ]
    for kind, make in FIT.items():
        assert ends.client.call_into(ends.peer, "echo", bytes(range(48)), buffer := make()) == 48
        assert ends.client.call(ends.peer, "echo", buffer) == bytes(range(48)), kind
