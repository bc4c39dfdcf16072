"""The guides' steps install the libraries outside the checkout, and their examples print what the guides say."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from hosts import ROOT


@pytest.mark.parametrize("guide", ["c.md", "go.md"])
def test_a_guide_works_as_written(guide: str, tmp_path: Path) -> None:
    page = (ROOT / "docs" / guide).read_text()
    script, said = ("".join(re.findall(rf"```{kind}\n(.*?)```", page, re.DOTALL)) for kind in ["sh", "text"])
    # Go keeps its settings and modules, but gets a new build cache with the new home. Cargo's build is the tests' own.
    kept = ["GOENV", "GOMODCACHE"]
    environment = os.environ | dict(
        zip(kept, subprocess.check_output(["go", "env", *kept], text=True).splitlines(), strict=True)
    )
    environment |= {
        "HOME": str(tmp_path),
        "GOCACHE": str(tmp_path / "cache"),
        "LANEBREAK_BUILT": str(ROOT / "target/debug"),
    }
    printed = subprocess.check_output(
        ["bash", "-eu", "-c", script], cwd=ROOT, env=environment, text=True, timeout=300
    )
    assert said and printed.endswith(said)


def test_the_programs_in_the_guide_for_go_are_its_examples() -> None:
    programs = re.findall(r"```go\n(.*?)```", (ROOT / "docs/go.md").read_text(), re.DOTALL)
    for program, example in zip(programs, ["main.go", "streams/main.go"], strict=True):
        assert program in (ROOT / "go/example" / example).read_text()


def test_the_library_asks_for_a_feature_that_it_needs_to_link_alone() -> None:
    """The guides' test uses the workspace's build, whose other packages would hide its lack."""
    tree = "cargo tree --locked -p lanebreak-c --edges normal --invert once_cell --depth 0 --format {f}"
    assert "std" in subprocess.check_output(tree.split(), cwd=ROOT, text=True).strip().split(",")
