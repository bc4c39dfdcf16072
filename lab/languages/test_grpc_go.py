"""lbgrpc reads private fields of grpc-go, which a user may upgrade at any time."""

import re
import shutil
import subprocess
from pathlib import Path

from hosts import BUILT, HERE

OF_CLIENTS = ["dopts"]
OF_SERVERS = ["inTapHandle", "unaryInt", "streamInt", "unknownStreamDesc", "maxHeaderListSize", "hdrMu"]


def go(*arguments: str | Path) -> str:
    environment = f"PKG_CONFIG_PATH={BUILT}/lib/pkgconfig"
    return subprocess.check_output(["env", environment, "go", *arguments], cwd=HERE / "go", text=True)


def test_with_fields_that_were_renamed_nothing_is_served_or_called(tmp_path: Path) -> None:
    original = Path(go("list", "-m", "-f", "{{.Dir}}", "google.golang.org/grpc").strip())
    names = re.compile(rf"\b({'|'.join(OF_CLIENTS + OF_SERVERS)})\b")
    for file in [original / "go.mod", *original.rglob("*.go")]:
        copy = tmp_path / "grpc" / file.relative_to(original)
        copy.parent.mkdir(parents=True, exist_ok=True)
        copy.write_text(names.sub(r"\1Renamed", file.read_text()))
    for name in "go.mod", "go.sum":
        shutil.copy(HERE / "go" / name, tmp_path)
    modfile = f"-modfile={tmp_path}/go.mod"
    go("mod", "edit", modfile, f"-replace=google.golang.org/grpc={tmp_path}/grpc")

    new_client, over, serve, serve_http, inner = go("run", modfile, "-trimpath", "./unsupported").splitlines()
    for errors, fields in [([new_client, over], OF_CLIENTS), ([serve, serve_http], OF_SERVERS)]:
        for error in errors:
            assert "is not supported" in error and all(field in error for field in fields)
    assert inner == "grpc: the server has been stopped"
