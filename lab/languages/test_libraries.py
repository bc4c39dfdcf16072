"""The tests of the C library, under AddressSanitizer, and of the Go packages, under the race detector."""

import subprocess

import pytest
from hosts import BUILT


@pytest.mark.parametrize("program", ["c.test", "lanebreak.test", "lbgrpc.test"])
def test_a_library_passes_its_own_tests(program: str) -> None:
    subprocess.run(BUILT / program, check=True, timeout=300)
