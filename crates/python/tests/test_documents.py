"""The documents' Python examples run as they are written, and agree with the type stubs."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import own_address
from support import run_python

ROOT = Path(__file__).parents[3]
EXAMPLES = {
    f"{path.stem}_{number}": example
    for path in [
        *ROOT.glob("README.md"),
        ROOT / "docs/python.md",
        ROOT / "docs/cache.md",
        ROOT / "docs/failover.md",
        ROOT / "docs/services.md",
        ROOT / "docs/streams.md",
        ROOT / "docs/calls.md",
        ROOT / "docs/tcp.md",
    ]
    for number, example in enumerate(re.findall(r"```python\n(.*?)```", path.read_text(), re.DOTALL))
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_an_example_runs(name, start_cache, tmp_path, monkeypatch):
    example = EXAMPLES[name]
    if "Cache(" in example:
        example = example.replace('"127.0.0.1:7400"]', f'"{start_cache().address}"], timeout=2')
    monkeypatch.chdir(tmp_path)
    run_python(example)


def test_the_first_page_works_as_written(tmp_path):
    page = (ROOT / "docs/getting-started.md").read_text().replace("127.0.0.1", own_address().split(":")[0])
    for program, name in re.findall(r"```python\n(# (\S+)\n.*?)```", page, re.DOTALL):
        (tmp_path / name).write_text(program)
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    environment = {"PATH": f"{Path(sys.executable).parent}:{os.defpath}"}
    with open(tmp_path / "said", "w") as said:
        options = dict(cwd=tmp_path, env=environment, stdout=said, start_new_session=True)
        with subprocess.Popen(["bash", "-eu", "-c", script], **options) as shell:
            try:
                assert shell.wait(120) == 0
            finally:
                # A script that failed has left its servers.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGKILL)
    for output in re.findall(r"```text\n(.*?)```", page, re.DOTALL):
        assert output in (tmp_path / "said").read_text()


def test_the_examples_pass_the_type_checker(tmp_path):
    assert len(EXAMPLES) >= 5
    for name, example in EXAMPLES.items():
        (tmp_path / f"{name}.py").write_text(example)
    # Strict equality does not know that a memoryview can equal bytes.
    subprocess.run([sys.executable, "-m", "mypy", "--no-strict-equality", tmp_path], check=True, cwd=ROOT)
