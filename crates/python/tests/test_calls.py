"""Calls and steps from threads, to servers of both styles, and their errors."""

import contextlib
import pickle
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import counted, eventually, pattern

import lanebreak
from lanebreak import errors


@pytest.mark.parametrize("length", [0, 1, 8_192, 8_193, 3_000_000])
def test_a_message_of_any_length_comes_back_whole(client, either_peer, length):
    assert client.call(either_peer.address, "echo", pattern(length)) == pattern(length)


def test_a_method_may_be_a_number_and_its_handler_knows_the_caller(client, either_peer):
    assert client.call(either_peer.address, 7) == client.address.encode()


def test_a_step_gives_each_call_its_own_result_in_order(client, either_peer):
    calls = [(either_peer.address, "fail" if n % 9 == 4 else "echo", pattern(n * 100)) for n in range(200)]
    for (_, method, request), result in zip(calls, client.step(calls), strict=True):
        assert result == request if method == "echo" else isinstance(result, errors.HandlerFailed)


def test_a_mistake_in_a_step_stops_all_of_it_before_any_runs(client, peer):
    with pytest.raises(TypeError):
        client.step([(peer.address, "count", b"early"), (peer.address, "count", "text")])
    assert counted(client, peer, "early") == 0


def test_threads_share_an_endpoint_and_each_call_runs_once(client, either_peer):
    def work(thread):
        for n in range(200):
            assert client.call(either_peer.address, "echo", pattern(n, thread)) == pattern(n, thread)
            client.call(either_peer.address, "count", b"%d" % thread)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(work, range(8)))
    assert [counted(client, either_peer, str(thread)) for thread in range(8)] == [200] * 8


def test_a_one_way_message_is_delivered(client, either_peer):
    client.send(either_peer.address, "count", b"one way")
    eventually(lambda: counted(client, either_peer, "one way") == 1)


@pytest.mark.parametrize(
    ("method", "text"), [("fail", "KeyError: 'no such shard'"), ("not a buffer", "encode")]
)
def test_a_handlers_mistake_reaches_its_caller_and_harms_no_other_call(client, either_peer, method, text):
    with pytest.raises(errors.HandlerFailed, match=text) as raised:
        client.call(either_peer.address, method)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert isinstance(copy, lanebreak.Executed) and copy.peer == either_peer.address
    assert client.call(either_peer.address, "echo", b"still here") == b"still here"


def test_each_refusal_has_its_own_exception(client, peer):
    with pytest.raises(errors.UnknownMethod):
        client.call(peer.address, "ehco")
    with pytest.raises(errors.Unresolved, match="HOST:PORT"):
        client.call("127.0.0.1", "echo")
    with pytest.raises(errors.RequestTooLarge, match="transfer"):
        client.call(peer.address, "echo", bytes(300_000_000))
    with lanebreak.Endpoint(key=lanebreak.generate_key()) as stranger, pytest.raises(errors.KeyMismatch):
        stranger.call(peer.address, "echo")
    peer.kill()
    with lanebreak.Endpoint() as newcomer, pytest.raises(errors.Unreachable):
        newcomer.connect(peer.address, timeout=0.2)
    client.close()
    with pytest.raises(errors.Closed):
        client.call(peer.address, "echo")


def test_a_call_through_a_relay_runs_only_if_the_server_has_that_alias(client):
    def forward(relay, server):
        caller = None
        with contextlib.suppress(OSError):
            while True:
                packet, source = relay.recvfrom(2_000)
                caller = caller if source == server else source
                relay.sendto(packet, caller if source == server else server)

    def call_through_relay(has_alias):
        with socket.socket(type=socket.SOCK_DGRAM) as relay:
            relay.bind(("127.0.0.1", 0))
            relay.settimeout(2)
            address = f"127.0.0.1:{relay.getsockname()[1]}"
            handlers = {"echo": lambda request: request.body}
            with lanebreak.Endpoint("127.0.0.1:0", handlers, aliases=[address] * has_alias) as server:
                port = int(server.address.split(":")[1])
                threading.Thread(target=forward, args=(relay, ("127.0.0.1", port)), daemon=True).start()
                return client.call(address, "echo", b"hello")

    assert call_through_relay(has_alias=True) == b"hello"
    with pytest.raises(errors.UnknownAddress, match="alias"):
        call_through_relay(has_alias=False)


def test_a_server_killed_in_mid_call_leaves_it_unknown_and_its_successor_does_not_run_it(client, either_peer):
    with ThreadPoolExecutor(1) as thread:
        call = thread.submit(client.call, either_peer.address, "hold")
        eventually(lambda: counted(client, either_peer, "held") == 1)
        either_peer.kill()
        either_peer.start()
        assert isinstance(call.exception(timeout=10), lanebreak.OutcomeUnknown)
    assert counted(client, either_peer, "held") == 0


def test_requests_that_wait_for_a_thread_are_bounded_and_do_not_run_once_given_up(client):
    ran, go_on = [], threading.Event()
    handlers = {"work": lambda request: ran.append(bytes(request.body)) or go_on.wait() and None}
    with lanebreak.Endpoint("127.0.0.1:0", handlers, handler_threads=1, handler_queue=2) as server:
        client.send(server.address, "work", b"first")
        *waited, refused = client.step([(server.address, "work", b"late")] * 3, timeout=1)
        assert isinstance(refused, errors.Overloaded) and refused.retry_after > 0
        assert [type(error) for error in waited] == [errors.TimedOut] * 2
        threading.Timer(0.2, go_on.set).start()
        server.drain()
        assert go_on.wait() and ran == [b"first"]
        with pytest.raises(errors.Draining):
            client.call(server.address, "work")


def test_handlers_and_keys_can_change_while_it_runs():
    old, new = lanebreak.generate_key(), lanebreak.generate_key()
    with lanebreak.Endpoint("127.0.0.1:0", key=old) as server, lanebreak.Endpoint(key=new) as client:
        server.handle("late", lambda request: b"%d" % (0 < request.time_left <= 2))
        server.set_keys(f"{old}\n{new}")
        assert client.call(server.address, "late") == b"1"
        assert "lanebreak_" in server.metrics()


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ({"key": "secret"}, "hex"),
        ({"key_file": "/no/such/file"}, "/no/such/file"),
        ({"key": "", "without_keys": True}, "only one"),
        ({"address": "7400"}, "HOST:PORT"),
        ({"mtu": 100}, "576"),
        ({"polling": "always"}, "forever"),
    ],
)
def test_a_wrong_setting_says_how_to_mend_it(settings, advice):
    with pytest.raises(errors.SetupError, match=advice):
        lanebreak.Endpoint(**settings)


def test_a_handler_that_could_never_run_is_refused_at_once(client):
    async def coroutine(_):
        pass

    with pytest.raises(TypeError, match="takes a Request"):
        client.handle("method", b"response")
    with pytest.raises(TypeError, match="AsyncEndpoint"):
        lanebreak.Endpoint(handlers={"method": coroutine})
    with pytest.raises(errors.SetupError, match="within a coroutine"):
        lanebreak.AsyncEndpoint(handlers={"method": coroutine})


def test_a_wrong_argument_says_how_to_mend_it(client):
    with pytest.raises(TypeError, match="HOST:PORT"):
        client.call(("127.0.0.1", 7400), "echo")
    with pytest.raises(TypeError, match="HOST:PORT"):
        lanebreak.Endpoint(("127.0.0.1", 7400))
    with pytest.raises(TypeError, match="str or a 64-bit int"):
        client.call(client.address, -1)
    with pytest.raises(ValueError, match="use a transfer"):
        client.call(client.address, "echo", timeout=30)
