from pathlib import Path

import pytest
from hosts import use_new_key


@pytest.fixture(autouse=True)
def key(tmp_path: Path) -> None:
    use_new_key(tmp_path)
