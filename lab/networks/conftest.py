"""Gives each test a network, a key and a folder of its own."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from network import Network

import lanebreak


@pytest.fixture
def network(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Network]:
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        pytest.skip("this user may not make namespaces")
    with ExitStack() as cleanup:
        monkeypatch.chdir(cleanup.enter_context(TemporaryDirectory(dir=tmp_path)))
        Path("key").write_text(lanebreak.generate_key())
        monkeypatch.setenv("LANEBREAK_KEY_FILE", str(Path("key").resolve()))
        yield Network(cleanup)
