"""The tests of the C library, under AddressSanitizer, and of the Go packages, under the race detector."""

import subprocess
from pathlib import Path

import pytest
from hosts import BUILT, Host, use_new_key

GO_TESTS = ["lanebreak.test", "lbgrpc.test"]


@pytest.mark.parametrize("program", ["c.test", "forks.test", *GO_TESTS])
def test_a_library_passes_its_own_tests(program: str) -> None:
    # At a timeout of its own, Go prints where each goroutine waits.
    flags = ["-test.timeout=290s"] if program in GO_TESTS else []
    subprocess.run([BUILT / program, *flags], check=True, timeout=300)


@pytest.mark.xfail(
    reason="bug-a-go-call-waits-for-a-round-of-a-busy-scheduler", raises=TimeoutError, strict=True
)
def test_a_go_call_ends_without_waiting_for_a_round_of_a_busy_scheduler(tmp_path: Path) -> None:
    use_new_key(tmp_path)
    with Host("go", "127.0.0.1:0") as host:
        has_waited = {"true": True, "false": False}[host.ask("rounds")]
    if has_waited:
        raise TimeoutError
