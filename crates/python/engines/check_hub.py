"""The real `huggingface_hub` fills caches from a stand-in for a hub on loopback. Equal engines must agree.

Run it where both `lanebreak` and `huggingface_hub` are installed. Each engine is a process that downloads as vLLM or
SGLang would. Xet's files come by HTTP, since its own protocol is not served, and then go to the library's shared store.
"""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote

NAME, COMMIT = "someone/model", "c" * 40
SHARDS, INDEX = [f"model-{shard}.safetensors" for shard in range(20)], "model.safetensors.index.json"
OTHERS = [
    "pytorch_model.bin",
    "original/consolidated.pth",
    "original/params.json",
    "tokenizer.json",
    "README.md",
]


def serve(files):
    """Returns its URL."""

    def entry(path):
        content = files[path]
        blob_id = hashlib.sha1(b"blob %d\0" % len(content) + content).hexdigest()
        found = {"type": "file", "path": path, "size": len(content), "oid": blob_id}
        if path.endswith((".safetensors", ".bin", ".pth")):
            found["lfs"] = {
                "oid": hashlib.sha256(content).hexdigest(),
                "size": len(content),
                "pointerSize": 1,
            }
            found["xetHash"] = hashlib.sha3_256(content).hexdigest()
        return found

    class Hub(BaseHTTPRequestHandler):
        def do_GET(self):
            path, headers, status = unquote(self.path.partition("?")[0]), {"X-Repo-Commit": COMMIT}, 200
            name = path.removeprefix(f"/{NAME}/resolve/").partition("/")[2]
            if path.startswith(f"/api/models/{NAME}/tree/"):
                body = json.dumps(list(map(entry, files))).encode()
            elif path.startswith(f"/api/models/{NAME}"):
                siblings = [{"rfilename": name} for name in files]
                body = json.dumps({"id": NAME, "sha": COMMIT, "siblings": siblings}).encode()
            elif name in files:
                body, found = files[name], entry(name)
                headers["ETag"] = found.get("lfs", found)["oid"]
                if "lfs" in found:
                    headers |= {"X-Xet-Hash": found["xetHash"], "X-Xet-Refresh-Route": "/unused"}
            else:
                body, status, headers["X-Error-Code"] = b"", 404, "EntryNotFound"
            self.send_response(status)
            for header in (headers | {"Content-Length": len(body)}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    server = Server(("127.0.0.1", 0), Hub)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def engine(deed, download_dir=None):
    from huggingface_hub import file_download, hf_hub_download, snapshot_download

    from lanebreak._weights import BEFORE_LOADING, identify

    def xet_get(*, incomplete_path, displayed_filename, **_):
        url = f"{os.environ['HF_ENDPOINT']}/{NAME}/resolve/{COMMIT}/{displayed_filename}"
        urllib.request.urlretrieve(url, incomplete_path)

    file_download.xet_get = xet_get
    if os.getenv("HF_HUB_DISABLE_SYMLINKS"):
        file_download.are_symlinks_supported = lambda *_, **__: False
    if deed == "download all":
        return snapshot_download(NAME)
    BEFORE_LOADING.look_at(NAME, None, download_dir)
    hf_hub_download(NAME, "config.json")
    snapshot = Path(snapshot_download(NAME, allow_patterns=SHARDS, cache_dir=download_dir))
    hf_hub_download(NAME, INDEX, cache_dir=download_dir)
    if deed == "replace":
        (snapshot / SHARDS[0]).rename(aside := snapshot.with_name("aside"))
        (snapshot / SHARDS[0]).write_text("other weights")
    for shard in SHARDS:
        (snapshot / shard).read_bytes()
    if deed == "replace":
        aside.replace(snapshot / SHARDS[0])
    return identify(NAME, None, download_dir=download_dir)


def main(folder):
    files = {name: os.urandom(100_000) for name in [*SHARDS, *OTHERS]} | {"config.json": b"{}"}
    files[INDEX] = json.dumps({"weight_map": dict(enumerate(SHARDS))}).encode()
    url, seen = serve(files), {}

    def run(host, *arguments, at_once=1):
        environment = os.environ | settings | {"HF_ENDPOINT": url, "HF_HOME": f"{folder}/{layout}/{host}"}
        environment["HF_HUB_DISABLE_PROGRESS_BARS"] = "1"
        # The kernel tells a process's start to a tick.
        time.sleep(0.05)
        command = [sys.executable, __file__, *arguments]
        engines = [subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) for _ in range(at_once)]
        said = {each.communicate()[0].decode().strip() for each in engines}
        assert not any(each.returncode for each in engines)
        return said

    layouts = {"links": "HF_HUB_DISABLE_XET", "the shared store": "", "no links": "HF_HUB_DISABLE_SYMLINKS"}
    for layout, setting in layouts.items():
        settings = {setting: "1"} if setting else {}
        run("whole", "download all")
        if layout == "no links" and not any(Path(folder).glob("*/whole/hub/*/trees")):
            print(
                "skipped: this library keeps no lists, so without links only hosts with the same files agree"
            )
            continue
        seen[layout] = run("whole", "load") | run("new", "load") | run("new", "load")
        seen[layout] |= run("ranks", "load", at_once=3) | run("two", "load", f"{folder}/{layout}/chosen")
        assert len(set.union(*seen.values())) == 1, seen
        print(f"ok: with {layout}, engines agree whether they hold all, download, or have a download_dir")
        assert run("replaced", "replace").isdisjoint(seen[layout])
        print(f"ok: with {layout}, one whose download was replaced and put back does not")


if __name__ == "__main__":
    if sys.argv[1:]:
        print(engine(*sys.argv[1:]))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            main(scratch)
