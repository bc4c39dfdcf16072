"""One table of cases for tonic, the proxies and lbgrpc. Stock grpc-go is the control.

Each case names the fixed bugs that it covers. After each, the rig checks that no handler has run twice, and that each
"not executed" was true.
"""

import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack

import pytest
from grpc import StatusCode as Code
from grpc_rig import NOWHERE, UNARY, WAYS, Call, Rig, paused
from hosts import ROOT

# Longer than any Lanebreak call, and than a stream bears silence.
LONG_SECONDS = 2.5
EVERY_BYTE = bytes(range(256)).decode("latin-1")


@pytest.fixture
def allowed() -> list[str]:
    """The methods of the server's policy, if it has one."""
    return []


@pytest.fixture(params=WAYS)
def rig(request: pytest.FixtureRequest, allowed: list[str]) -> Iterator[Rig]:
    with ExitStack() as stack:
        yield (rig := Rig(stack, request.param, allowed))
        rig.check_every_call()


def covers(*bugs: str) -> None:
    assert [bug for bug in bugs if not (ROOT / f"journal/bugs/fixed/bug-{bug}.md").exists()] == []


def expect(calls: Iterable[Call], code: Code, outcome: str = "", by_http2: Code | None = None) -> None:
    for call in calls:
        call.expect(code, outcome, by_http2)


def details(text: str) -> str:
    """A `google.rpc.Status` of `NOT_FOUND`, with one detail."""
    return f"\x08\x05\x12{chr(len(text))}{text}\x1a\x08\x0a\x01t\x12\x03\0\xff\n"


# Messages, metadata and statuses


def test_messages_of_any_length_arrive_whole_and_in_order(rig: Rig) -> None:
    sizes = [
        0,
        *range((64 << 10) - 140, (64 << 10) + 2),
        *range((1 << 20) - 30, (1 << 20) + 2, 3),
        20_000_000,
    ]
    for size in sizes:
        rig.call([size]).expect(Code.OK)
    for each in sizes, [], [0] * 3_000:
        rig.call(each, streams=True).expect(Code.OK)


def test_metadata_travels_both_ways(rig: Rig) -> None:
    texts, binary = ["first", "a: b", ""], EVERY_BYTE * 80
    for call in rig.both(metadata=[("echo", text) for text in texts], echo_bin=binary):
        call.expect(Code.OK)
        assert (call.metadata("echo"), call.metadata("echo-bin")) == (texts, [binary])


def test_a_handlers_status_follows_its_responses_with_its_text_details_and_trailers(rig: Rig) -> None:
    covers("a-handler-that-finished-its-responses-was-dropped")
    text = "100%\tgone+\n☺"
    sent = text.encode().decode("latin-1")
    for call in rig.both(fail=5, text_bin=sent, details_bin=details(sent), echo="kept"):
        call.expect(Code.NOT_FOUND)
        seen = [call.ending()[part] for part in ["text", "details", "sizes"]]
        assert (seen, call.metadata("echo")) == ([text, details(sent), call.sizes * call.streams], ["kept"])


def test_a_status_that_is_not_utf8_fails_only_its_call(rig: Rig) -> None:
    covers("a-status-that-was-not-utf8-killed-a-go-server")
    expect(rig.both(fail=5, text_bin="caf\xe9", details_bin=details("cafe")), Code.NOT_FOUND)
    expect(rig.both(), Code.OK)


def test_a_long_trailer_arrives_whole_or_fails_its_call(rig: Rig) -> None:
    covers("proxy-out-dropped-long-trailers-in-silence", "a-long-trailer-failed-a-stream-on-a-slow-link")
    for call in rig.both(fail=5, echo_bin=EVERY_BYTE * 2_700):
        call.expect(Code.NOT_FOUND)
        assert call.metadata("echo-bin") == [EVERY_BYTE * 2_700]
    covers("a-long-status-of-tonics-was-internal")
    # gRPC writes each of these as three bytes, so they make over 1 MiB only on their way back.
    for call in rig.both(fail=5, text_bin="\n" * 360_000):
        assert call.code() == Code.UNKNOWN or call.ending()["text"] == "\n" * 360_000


def test_a_request_over_the_servers_limit_does_not_look_whole(rig: Rig) -> None:
    unary, streaming = rig.both([25 << 20])
    # The second is tonic's own choice.
    assert {unary.code(), streaming.code()} <= {Code.RESOURCE_EXHAUSTED, Code.OUT_OF_RANGE}
    assert streaming.fate() == "cut"


def test_a_method_that_the_server_lacks_runs_no_other(rig: Rig) -> None:
    covers("the-proxies-cut-a-method-at-its-hash")
    methods = [f"{UNARY}More", "/other.Service/Unary"]
    # tonic's own code takes a method for a URI.
    methods += [f"{UNARY}?more", f"{UNARY}#more", "nonsense"] * (rig.name != "tonic")
    assert [rig.call(method=method).code() for method in methods] == [Code.UNIMPLEMENTED] * len(methods)
    assert rig.server.reports == []


# Outcomes


def test_a_handlers_own_unavailable_is_passed_on_and_not_retried(rig: Rig) -> None:
    expect(rig.both(fail=14), Code.UNAVAILABLE)


def test_a_handler_cannot_pass_on_the_refusal_of_another_call(rig: Rig) -> None:
    covers("a-handler-that-ran-was-labelled-not-executed", "a-refusal-was-passed-on-without-its-trailers")
    # Stock gRPC would pass a false claim on as it is.
    claims = [] if rig.name == "stock" else rig.both(fail=14, claim="not-executed")
    for call in rig.both(relay=NOWHERE) + claims:
        assert call.code() == (Code.UNAVAILABLE if rig.name == "stock" else Code.UNKNOWN)
        assert call.fate() == "finished"


def test_a_call_that_never_reached_a_server_may_be_retried(rig: Rig) -> None:
    rig.server.kill()
    expect(rig.both(), Code.UNAVAILABLE, "not-executed")


# Deadlines and cancellations


def test_a_call_with_a_long_deadline_or_none_outlives_two_seconds(rig: Rig) -> None:
    timeless, patient = rig.running(), rig.running(timeout=60)
    assert [call.beginning()["time_left"] for call in timeless] == [None, None]
    assert all(50 < call.beginning()["time_left"] < 60.1 for call in patient)
    time.sleep(LONG_SECONDS)
    rig.release()
    expect(timeless + patient, Code.OK)


def test_a_deadline_short_or_long_ends_the_call_and_cuts_its_handler(rig: Rig) -> None:
    covers("a-stream-that-timed-out-blamed-a-restart", "a-handler-could-end-broken-responses-cleanly")
    expect(rig.both(), Code.OK)
    for seconds in 1.5, LONG_SECONDS:
        began = time.monotonic()
        calls = [rig.call(streams=True, stays_open=True, timeout=seconds), *rig.running(timeout=seconds)]
        for call in calls:
            assert call.code() == Code.DEADLINE_EXCEEDED and time.monotonic() - began >= seconds
            assert call.fate() == "cut"


def test_a_cancellation_cuts_the_handler_and_its_upload_does_not_look_whole(rig: Rig) -> None:
    covers("a-dropped-calls-upload-looked-whole", "a-stream-whose-sender-was-dropped-could-end-cleanly")
    uploads = [rig.call([100_000] * (count % 5), streams=True, stays_open=True) for count in range(50)]
    for call in uploads + rig.running():
        call.beginning()
        call.cancel()
        assert (call.code(), call.fate()) == (Code.CANCELLED, "cut")
        # Other clients end such a call by themselves.
        if rig.name == "lbgrpc":
            call.expect(Code.CANCELLED, "unknown")


def test_the_wait_at_a_paused_server_counts_against_the_deadline(rig: Rig) -> None:
    covers("a-server-was-told-of-time-already-spent", "a-streams-handler-believed-in-time-already-spent")
    covers("a-streams-handler-started-after-its-timeout", "gos-grpc-met-again-the-bugs-of-streams")
    expect(rig.both(), Code.OK)
    with paused(rig.far):
        waiting, expired = rig.both(timeout=20), rig.both(timeout=0.2)
        assert {call.code() for call in expired} == {Code.DEADLINE_EXCEEDED}
        time.sleep(0.3)
    expect(waiting + rig.both(), Code.OK)
    for call, late in zip(waiting, expired, strict=True):
        if call.is_on_lanebreak:
            assert call.beginning()["time_left"] < 19.8
            assert str(late.number) not in [each["call"] for each in rig.server.reports]


# Faults


@pytest.mark.parametrize("victim", ["server", "far"])
def test_a_death_on_the_servers_side_leaves_begun_calls_unknown(rig: Rig, victim: str) -> None:
    covers("a-stopping-server-invited-retries-through-the-proxies")
    calls = rig.running()
    if victim == "far":
        rig.far.kill()
    else:
        rig.server.kill()
        rig.start_server()
    expect(calls, Code.UNKNOWN, "unknown", by_http2=Code.UNAVAILABLE)


def test_a_server_that_has_restarted_takes_new_calls(rig: Rig) -> None:
    covers("a-restart-used-up-a-new-streams-silence")
    expect(rig.both(), Code.OK)
    rig.server.kill()
    rig.start_server()
    # A restart costs no call that begins a second later.
    time.sleep(1)
    expect(rig.both(), Code.OK)


def test_a_death_on_the_clients_side_cuts_the_handlers(rig: Rig) -> None:
    covers("a-server-ended-a-cut-stream-late")
    calls = [rig.call(streams=True, stays_open=True), *rig.running()]
    calls[0].beginning()
    rig.near.kill()
    assert [call.fate() for call in calls] == ["cut"] * 3


def test_a_short_pause_of_either_side_fails_no_call(rig: Rig) -> None:
    covers("a-servers-own-hold-counted-as-silence")
    calls = rig.running()
    for side in rig.far, rig.near:
        with paused(side):
            calls += rig.both([300_000])
            time.sleep(0.7)
        expect(calls[-2:], Code.OK)
        time.sleep(0.5)
    rig.release()
    expect(calls, Code.OK)


def test_a_frozen_server_is_given_up_and_no_deadline_is_invented(rig: Rig) -> None:
    covers("a-frozen-server-behind-the-proxies-went-unnoticed", "gos-grpc-met-again-the-bugs-of-streams")
    calls = rig.running()
    with paused(rig.server.process):
        expect((call for call in calls if call.is_on_lanebreak), Code.UNKNOWN, "unknown")
    rig.release()
    expect(calls, Code.UNKNOWN, "unknown", by_http2=Code.OK)


def test_a_drain_refuses_new_calls_and_finishes_the_others(rig: Rig) -> None:
    calls, until = rig.running(), time.monotonic() + 20
    rig.far.terminate()
    while (call := rig.call()).code() == Code.OK:
        assert time.monotonic() < until
    call.expect(Code.UNAVAILABLE, "not-executed")
    rig.release()
    expect(calls, Code.OK)
    assert rig.far.wait(20) == 0


# One call's harm to others


def test_handlers_that_do_not_read_hold_up_no_other_call(rig: Rig) -> None:
    covers("one-client-stalled-all-others-at-proxy-out")
    stalled = [rig.call([1_000_000] * 12, streams=True, hold=True) for _ in range(2)]
    stalled += [rig.call(streams=count % 2 == 0, hold=True) for count in range(220)]
    for call in stalled:
        call.beginning()
    expect(rig.both([2_000_000]), Code.OK)
    rig.release()
    expect(stalled, Code.OK)


def test_calls_that_time_out_or_have_too_much_metadata_end_no_other(rig: Rig) -> None:
    covers("proxy-in-dropped-a-connection-and-a-handler-ran-twice")
    calls = rig.running()
    hasty = [call for _ in range(150) for call in rig.both(hold=True, timeout=0.05)]
    # A busy caller refuses a call that could not finish in time. The rig checks that such a call did not run.
    refused = [call for call in hasty if call.code() != Code.DEADLINE_EXCEEDED]
    expect(refused, Code.UNAVAILABLE, "not-executed", by_http2=Code.DEADLINE_EXCEEDED)
    assert all("could not have finished in time" in call.ending()["text"] for call in refused)
    assert len(refused) < len(hasty) / 2
    expect(rig.both(padding="x" * 2_000_000), Code.RESOURCE_EXHAUSTED, "not-executed", by_http2=Code.OK)
    rig.release()
    expect(calls, Code.OK)


# Roles


def test_a_client_cannot_claim_a_role(rig: Rig) -> None:
    covers("a-go-client-could-set-its-role")
    for call in rig.both(lanebreak_role="admin"):
        without_a_key = "admin" if rig.name == "stock" else ""
        assert call.beginning()["role"] == ("tester" if call.is_on_lanebreak else without_a_key)


@pytest.mark.parametrize("allowed", [["/testbed.Cases/*", "/testbed.Greeter/Greet"]], ids=["policy"])
def test_a_policy_allows_only_the_methods_that_it_names(rig: Rig) -> None:
    covers("a-role-ran-any-grpc-method-by-its-hash", "gos-grpc-met-again-the-bugs-of-streams")
    rig.call().expect(Code.OK)
    # The first has the hash of `Greet`.
    for method in (
        "/testbed.Talk/Say?gpXz7=vM93Hx8P5",
        "/testbed.Cases/../testbed.Talk/Say",
        "/testbed.Talk/Say",
    ):
        for call in rig.both(method=method):
            without_a_key = Code.UNIMPLEMENTED if rig.name == "stock" else Code.PERMISSION_DENIED
            call.expect(Code.PERMISSION_DENIED, "not-executed", by_http2=without_a_key)
