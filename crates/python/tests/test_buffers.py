"""Buffers are used in place, and are the caller's again when the call has ended."""

import array
import ctypes
import mmap
import weakref

import numpy
import pytest
from support import can_resize, eventually, pattern, run_python

import lanebreak
from lanebreak import errors

KINDS = {
    "bytearray": lambda: bytearray(48_000),
    "slice": lambda: memoryview(bytearray(50_000))[2_000:],
    "array": lambda: array.array("d", bytes(48_000)),
    "ctypes": lambda: (ctypes.c_int * 12_000)(),
    "mmap": lambda: mmap.mmap(-1, 48_000),
    "numpy": lambda: numpy.zeros((2, 3, 4_000), numpy.float16),
    "dates": lambda: numpy.zeros((2, 3_000), "datetime64[s]"),
    "records": lambda: numpy.zeros(6_000, [("Ohms", "f4"), ("Order", "i4")]),
}


@pytest.mark.parametrize("kind", KINDS)
def test_any_contiguous_buffer_can_be_filled_and_sent(client, peer, kind):
    buffer = KINDS[kind]()
    assert client.call_into(peer.address, "pattern", b"48000", buffer) == 48_000
    assert client.call(peer.address, "echo", buffer) == pattern(48_000)


@pytest.mark.parametrize("kind", [object, "T", [("name", object)], [("when", "M8[s]"), ("what", object)]])
def test_an_array_of_pointers_is_neither_sent_nor_filled(client, kind):
    pointers = numpy.zeros(4, kind)
    for request, into in [
        (pointers, bytearray(100)),
        (bytes(8), pointers),
        (bytes(8), (ctypes.py_object * 4)()),
    ]:
        with pytest.raises(TypeError, match="serialize it"):
            client.call_into(client.address, "echo", request, into)


def test_a_cpu_tensor_can_be_filled_and_sent(client, peer):
    torch = pytest.importorskip("torch", reason="scripts/check-lmcache runs this, since it installs PyTorch")
    sent = torch.randn(300, 400).to(torch.bfloat16).requires_grad_()
    received = torch.zeros(300, 400, dtype=torch.bfloat16)
    assert client.call_into(peer.address, "echo", sent, received) == 240_000
    assert torch.equal(sent, received)
    assert client.call(peer.address, "echo", torch.arange(9, dtype=torch.int16)[7::5]) == b"\7\0"
    with pytest.raises(ValueError, match="contiguous"):
        client.call(peer.address, "echo", sent.T)


def test_a_step_fills_the_rows_of_one_array(client, peer):
    rows = numpy.zeros((3, 20_000), numpy.uint8)
    calls = zip([b"20000", b"10", b"20001"], rows, strict=True)
    full, short, too_long = client.step_into(
        [(peer.address, "pattern", length, row) for length, row in calls]
    )
    assert (full, short) == (20_000, 10) and isinstance(too_long, errors.ResponseTooLarge)
    assert rows.tobytes() == pattern(20_000) + pattern(10) + bytes(39_990)


def test_a_buffer_that_cannot_be_used_in_place_is_refused_and_not_copied(client):
    with pytest.raises(ValueError, match="C-contiguous"):
        client.call(client.address, "echo", numpy.zeros((10, 10)).T)
    with pytest.raises(ValueError, match="writable"):
        client.call_into(client.address, "echo", b"", bytes(10))


def test_no_call_of_a_step_may_write_what_another_uses(client, peer):
    memory = bytearray(pattern(60_000))
    with memoryview(memory) as view:
        for first, second in [
            ((b"", slice(0, 100)), (b"", slice(0, 100))),
            ((b"", slice(99, 200)), (b"", slice(0, 100))),
            ((b"", slice(0, 20_000)), (slice(19_999, 40_000), slice(40_000, 60_000))),
            ((slice(0, 30_000), slice(20_000, 40_000)), (b"", slice(0, 10))),
        ]:
            calls = [
                (peer.address, "echo", request and view[request], view[into])
                for request, into in (first, second)
            ]
            with pytest.raises(ValueError, match="overlap"):
                client.step_into(calls)
        in_place = [
            (peer.address, "echo", part, part) for part in (view[:30_000], view[30_000:], view[:0], view[:0])
        ]
        assert client.step_into(in_place) == [30_000, 30_000, 0, 0]
    assert memory == pattern(60_000)


def test_a_large_message_takes_no_memory_beyond_its_own_buffer(peer):
    program = """
        import re, sys, lanebreak
        peak_mb = lambda: int(re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]) / 1000
        buffer, endpoint = bytearray(b"x") * 32_000_000, lanebreak.Endpoint("127.0.0.1:0")
        before = peak_mb()
        endpoint.call_into(sys.argv[1], "echo", buffer, buffer)
        print(peak_mb() - before)
    """
    assert float(run_python(program, peer.address)) < 8


def test_buffers_are_free_as_soon_as_a_call_has_succeeded_or_failed(client, peer):
    request, into = bytearray(1_500_000), bytearray(1_500_000)
    for method in ["echo", "fail", "unknown"] * 10:
        client.step_into([(peer.address, method, request, into)])
        assert can_resize(request) and can_resize(into)


def test_a_handlers_response_is_released_though_no_other_request_comes(client):
    responses = []

    def respond(_):
        response = numpy.ones(2_000_000, numpy.uint8)
        responses.append(weakref.ref(response))
        return response

    with lanebreak.Endpoint("127.0.0.1:0", {"make": respond}) as server:
        assert client.call(server.address, "make") == b"\1" * 2_000_000
        eventually(lambda: responses[0]() is None)


def test_a_response_outlives_later_calls_and_its_endpoint(client, peer):
    kept = client.call(peer.address, "pattern", b"2000000")
    for _ in range(5):
        client.call(peer.address, "echo", bytes(2_000_000))
    client.close()
    assert kept.readonly and kept == pattern(2_000_000)
