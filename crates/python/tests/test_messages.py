"""Errors and help name their subject."""

import inspect
import pickle
import pydoc
from pathlib import Path

import pytest
from support import eventually

import lanebreak
from lanebreak import errors


def test_a_failed_call_names_its_method_however_it_was_made(client, peer):
    calls = [(peer.address, "echo", b""), (peer.address, "absent", b""), (peer.address, 9, b"")]
    with pytest.raises(errors.UnknownMethod, match="method 'absent'") as lone:
        client.call(*calls[1])
    with pytest.raises(errors.NoQuorum) as quorum:
        client.quorum(calls, 2)
    assert pickle.loads(pickle.dumps(lone.value)).method == "absent"
    into = client.step_into((*call, bytearray()) for call in calls)
    for results in [client.step(calls), into, dict(client.arrivals(calls)), quorum.value.errors]:
        assert (results[1].method, results[2].method) == ("absent", 9)


def test_a_response_that_does_not_fit_gives_both_lengths(client, peer):
    with pytest.raises(errors.ResponseTooLarge, match="has 20001 bytes.* only 20000") as caught:
        client.call_into(peer.address, "pattern", b"20001", bytearray(20_000))
    assert caught.value.response_bytes == 20_001


def test_a_failed_handler_is_logged_with_its_method(client, caplog):
    client.handle("divide", lambda _: 1 / 0)
    with pytest.raises(errors.HandlerFailed):
        client.call(client.address, "divide")
    eventually(lambda: "the handler of 'divide' failed" in caplog.text)


def test_other_mistakes_say_what_to_do(client):
    with pytest.raises(errors.Unresolved, match=r"bind 0\.0\.0\.0:0 or \[::\]"):
        client.call("[::1]:7400", "echo")
    with pytest.raises(errors.ObjectRefused, match="serve_memory"):
        client.pull(client.address, "weights")
    with pytest.raises(TypeError, match="no setting 'keyfile': the settings are key, key_file"):
        lanebreak.Endpoint(keyfile="")


def test_running_out_of_time_is_a_timeout_error():
    for kind in errors.TimedOut, errors.Expired:
        assert isinstance(kind("late"), TimeoutError) and str(kind("late")) == "late"


def test_an_endpoint_on_a_wildcard_knows_the_address_to_give_a_peer(client):
    with lanebreak.Endpoint(handlers={"hello": lambda _: b"hi"}) as server:
        address = server.address_for(client.address)
        assert address == server.address.replace("0.0.0.0", "127.0.0.1")
        assert client.call(address, "hello") == b"hi"


def test_help_and_the_guide_list_every_setting():
    guide = (Path(__file__).parents[3] / "docs/python.md").read_text()
    for name in lanebreak.Settings.__annotations__:
        assert f" {name}  " in pydoc.render_doc(lanebreak.Settings) and f"| `{name}` |" in guide


def test_both_endpoints_show_a_methods_own_signature_and_text():
    for kind in lanebreak.Endpoint, lanebreak.AsyncEndpoint:
        assert "into" in inspect.signature(kind.call_into).parameters and "`into`" in kind.call_into.__doc__
    assert inspect.iscoroutinefunction(lanebreak.AsyncEndpoint.call_into)
