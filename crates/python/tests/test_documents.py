"""The documents' Python examples run as they are written, and agree with the type stubs."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from support import run_python

ROOT = Path(__file__).parents[3]
EXAMPLES = {
    f"{path.stem}_{number}": example
    for path in [
        *ROOT.glob("README.md"),
        ROOT / "docs/python.md",
        ROOT / "docs/cache.md",
        ROOT / "docs/failover.md",
    ]
    for number, example in enumerate(re.findall(r"```python\n(.*?)```", path.read_text(), re.DOTALL))
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_an_example_runs(name, start_cache, tmp_path, monkeypatch):
    example = EXAMPLES[name]
    if "Connector" in example:
        example = example.replace("127.0.0.1:7400", start_cache().address)
    monkeypatch.chdir(tmp_path)
    run_python(example)


def test_the_examples_pass_the_type_checker(tmp_path):
    assert len(EXAMPLES) >= 5
    for name, example in EXAMPLES.items():
        (tmp_path / f"{name}.py").write_text(example)
    # Strict equality does not know that a memoryview can equal bytes.
    subprocess.run([sys.executable, "-m", "mypy", "--no-strict-equality", tmp_path], check=True, cwd=ROOT)
