"""A message may leave from many buffers and arrive in many."""

import gc
import random
import threading
import weakref

import numpy
import pytest
from support import can_resize, eventually, pattern, run_python

import lanebreak
from lanebreak import Lent, Pages, errors


@pytest.mark.parametrize("page_bytes", [1, 100, 4_096, 32_768])
def test_pages_of_one_array_arrive_in_other_pages_and_the_rest_are_untouched(client, page_bytes):
    theirs = numpy.frombuffer(pattern(100 * page_bytes), numpy.uint8).reshape(100, page_bytes)
    ours, expected = numpy.zeros((2, 100, page_bytes), numpy.uint8)
    sources = [5, 6, 7, 5, *random.Random(1).sample(range(100), 56)]
    targets = numpy.random.default_rng(2).permutation(100)[:60]
    expected[targets] = theirs[sources]
    with lanebreak.Endpoint("127.0.0.1:0", {"get": lambda _: Pages(theirs, page_bytes, sources)}) as server:
        into = Pages(ours, page_bytes, targets)
        assert client.call_into(server.address, "get", b"", into) == into.nbytes == 60 * page_bytes
    assert (ours == expected).all()


@pytest.mark.parametrize("length", [100, 300_000])
def test_lists_and_tuples_are_sent_and_filled_end_to_end(client, either_peer, length):
    body = pattern(length)
    request = [b"head", b"", Pages(body, length // 2, [1, 0]), bytearray(b"tail")]
    whole = b"head" + body[length // 2 :] + body[: length // 2] + b"tail"
    assert client.step([(either_peer.address, "echo", request), (either_peer.address, "echo", [])]) == [
        whole,
        b"",
    ]
    into = bytearray(3), bytearray(), bytearray(length), bytearray(6)
    assert client.call_into(either_peer.address, "echo", request, into) == len(whole)
    assert b"".join(into) == whole + b"\0"


def test_a_mistake_in_any_piece_is_refused_and_frees_the_others(client):
    good, other = bytearray(20_000), bytearray(1_000)
    for mistake, error, words in [
        (Pages(other, 300, [0, 3]), IndexError, "no page 3: the buffer has 3"),
        (Pages(other, 100, [1, 2, 1]), ValueError, "overlap"),
        (Pages(good, 100, [7]), ValueError, "overlap"),
        (Pages(bytes(100), 100, [0]), ValueError, "writable"),
        ([other], TypeError, "not list"),
    ]:
        with pytest.raises(error, match=words):
            client.call_into(client.address, "echo", b"", [good, mistake])
        assert can_resize(good) and can_resize(other)
    for page_bytes, index, error in [(0, 0, ValueError), (1, -1, IndexError), (1 << 62, 1 << 62, IndexError)]:
        with pytest.raises(error):
            Pages(good, page_bytes, [index])


def test_no_call_of_a_step_may_write_a_page_that_another_sends(client, peer):
    memory = bytearray(pattern(60_000))

    def echo(sources, targets):
        return peer.address, "echo", Pages(memory, 10_000, sources), Pages(memory, 10_000, targets)

    with pytest.raises(ValueError, match="overlap"):
        client.step_into([echo([0, 4], [2, 0]), echo([1, 3], [5, 4])])
    assert client.step_into([echo([0, 2], [2, 0]), echo([1, 3], [3, 1])]) == [20_000, 20_000]
    assert memory[:10_000] == pattern(60_000)[20_000:30_000]


def test_every_piece_is_free_as_soon_as_a_call_has_succeeded_or_failed(client, peer):
    request, into = ([bytearray(4_000) for _ in range(100)] for _ in range(2))
    for method in ["echo", "fail", "unknown"] * 5:
        client.step_into([(peer.address, method, request, into)])
        assert all(map(can_resize, request + into))


def test_pages_take_no_memory_beyond_their_own(peer):
    program = """
        import re, sys, lanebreak
        peak_mb = lambda: int(re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]) / 1000
        pool, endpoint = bytearray(b"x") * 32_768_000, lanebreak.Endpoint("127.0.0.1:0")
        pages = lanebreak.Pages(pool, 4_096, reversed(range(8_000)))
        before = peak_mb()
        endpoint.call_into(sys.argv[1], "echo", pages, pages)
        print(peak_mb() - before)
    """
    assert float(run_python(program, peer.address)) < 12


@pytest.mark.parametrize("length", [0, 100, 500_000])
def test_a_lent_response_comes_back_once_and_only_when_nothing_reads_it(client, length):
    returns = []

    def lend(_):
        shard = bytearray(pattern(length))

        def reuse():
            shard[:] = b"spoiled"
            returns.append(shard)

        return Lent([b"head", shard], reuse)

    with lanebreak.Endpoint("127.0.0.1:0", {"lend": lend}) as server:
        assert client.call(server.address, "lend") == b"head" + pattern(length)
        eventually(lambda: returns)
        with pytest.raises(errors.ResponseTooLarge):
            client.call_into(server.address, "lend", b"", bytearray(1))
        eventually(lambda: len(returns) > 1)
    assert len(returns) == 2 and returns[0] is not returns[1]


def test_a_lent_message_comes_back_even_if_it_cannot_be_sent(client):
    returned = threading.Event()
    with pytest.raises(TypeError):
        client.call(client.address, "echo", Lent("text", returned.set))
    eventually(returned.is_set)


@pytest.mark.parametrize(
    "mistake",
    [
        lambda client, lent: client.call(client.address, "echo", lent, timeout=3),
        lambda client, lent: client.send(client.address, "echo", lent, timeout=0),
        lambda client, lent: client.step([(client.address, "echo", lent)], timeout=-1),
        lambda client, lent: client.step([(client.address, "echo", each) for each in ["text", lent]]),
        lambda client, lent: client.step_into([(client.address, "echo", lent, bytearray(1))], timeout=3),
        lambda client, lent: client.step_into([(client.address, "echo", each, b"") for each in [b"", lent]]),
        lambda client, lent: lanebreak.Cache([client.address]).set(["a", "b"], ["text", lent]),
    ],
)
def test_a_lent_message_comes_back_from_a_call_that_is_refused_for_another_mistake(client, mistake):
    returned = threading.Semaphore(0)
    with pytest.raises((TypeError, ValueError, BufferError)):
        mistake(client, Lent(b"message", returned.release))
    assert returned.acquire(timeout=10)
    assert not returned.acquire(timeout=0.05)


def test_a_cycle_through_pages_is_collected():
    class Pool(bytearray):
        pass

    pool = Pool(100)
    pool.first, alive = Lent(Pages(pool, 10, [0]), pool.clear), weakref.ref(pool)
    del pool
    gc.collect()
    assert alive() is None


@pytest.mark.parametrize(
    "absurd",
    [
        "functools.reduce(lambda inner, _: Lent(inner, print), range(1_000_000), b'')",
        "functools.reduce(lambda inner, _: Lent([inner], print), range(100_000), b'')",
        "functools.reduce(lambda inner, _: Pages(inner, 1, []), range(1_000_000), b'')",
        "functools.reduce(lambda inner, _: Pages(Lent(inner, print), 1, []), range(1_000_000), b'')",
        "Pages(b'', 1, itertools.repeat(0))",
        "Endpoint().call('127.0.0.1:9', 'any', [Pages(b'a', 1, [0] * 100_000)] * 100_000)",
        "Endpoint().stream('127.0.0.1:9', 'any', Pages(bytes(1 << 26), 1 << 26, [0] * 100_000))",
        "Endpoint(dscp=range(1 << 44))",
        "Endpoint(aliases=range(1 << 44))",
        "Cache(range(1 << 44))",
        "Cache(['127.0.0.1:9']).exists(range(1 << 44))",
    ],
)
def test_nothing_absurd_takes_the_interpreter_down(absurd):
    program = f"""
        import contextlib, functools, itertools, resource
        from lanebreak import Cache, Endpoint, Lent, Pages
        resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))
        with contextlib.suppress(Exception):
            {absurd}
    """
    run_python(program)
