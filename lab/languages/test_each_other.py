"""Every language calls and serves every other, and all see the same outcomes."""

import time
from contextlib import ExitStack

import pytest
from hosts import Host

LANGUAGES = ["rust", "python", "c", "go"]
SERVER = "127.0.0.1:7400"

HANDLER_FAILED, UNKNOWN_METHOD, RESPONSE_TOO_LARGE = "2 201 7 on purpose", "1 108 0", "2 204 0"
TIMED_OUT, SESSION_LOST, UNREACHABLE = "3 301 0", "3 302 0", "1 102 0"


def tell(callers: list[Host], line: str) -> None:
    for caller in callers:
        caller.tell(line)


def all_hear(callers: list[Host], wanted: str) -> None:
    heard = [caller.hear() for caller in callers]
    assert ["ok" if line.startswith("ok ") else line for line in heard] == [wanted] * len(LANGUAGES)


def kill_during_their_calls(server: Host, callers: list[Host]) -> None:
    tell(callers, f"call {SERVER} hang 100 0 1")
    assert [server.hear() for _ in callers] == ["started"] * len(callers)
    server.kill()


@pytest.mark.parametrize("language", LANGUAGES)
def test_all_get_the_same_answers_from_a_server(language: str) -> None:
    with ExitStack() as stack, Host(language, SERVER):
        callers = [stack.enter_context(Host(each, "127.0.0.1:0")) for each in LANGUAGES]
        for verb in ["call", "into"]:
            lines = {f"echo {size} {size}": "ok" for size in [4, 2_000, 8_192, 8_193, 3_000_001]}
            lines |= {
                "get 4 0": "ok",
                "get 100 1000000": "ok",
                "fail 4 4": HANDLER_FAILED,
                "absent 4 4": UNKNOWN_METHOD,
            }
            for line, wanted in lines.items():
                tell(callers, f"{verb} {SERVER} {line} 3")
                all_hear(callers, wanted)
        tell(callers, f"into {SERVER} echo 100000 99999 1")
        all_hear(callers, RESPONSE_TOO_LARGE)


@pytest.mark.parametrize("language", LANGUAGES)
def test_all_get_the_same_outcomes_from_a_restart_and_a_kill(language: str) -> None:
    with ExitStack() as stack:
        callers = [stack.enter_context(Host(each, "127.0.0.1:0")) for each in LANGUAGES]
        kill_during_their_calls(stack.enter_context(Host(language, SERVER)), callers)
        successor, back = stack.enter_context(Host(language, SERVER)), time.monotonic()
        # A call is told of the restart only if the successor is up before its time has run out.
        assert {caller.hear() for caller in callers} <= {SESSION_LOST, TIMED_OUT}

        # A restart costs no call that begins a second later. A call that ran again would have printed "started".
        time.sleep(max(0, back + 1 - time.monotonic()))
        tell(callers, f"call {SERVER} echo 100 100 1")
        all_hear(callers, "ok")
        assert successor.ask(f"call {SERVER} fail 4 4 1") == HANDLER_FAILED

        strangers = [stack.enter_context(Host(each, "127.0.0.1:0")) for each in LANGUAGES]
        kill_during_their_calls(successor, callers)
        tell(strangers, f"call {SERVER} echo 100 100 1")
        all_hear(callers, TIMED_OUT)
        all_hear(strangers, UNREACHABLE)
