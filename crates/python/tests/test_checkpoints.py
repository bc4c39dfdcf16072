"""Incomplete checkpoints, versions and exclusions, alike from both endpoints and from the command."""

import asyncio
import os
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from conftest import BINARY

import lanebreak
from lanebreak.errors import IncompleteCheckpoint, OtherVersion

HEADER = b'{"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}'
WHOLE = struct.pack("<Q", len(HEADER)) + HEADER + b"1234"


class Blocking:
    def __init__(self, client, peer):
        self.client, self.peer = client, peer

    def copy(self, method, name, path, **options):
        getattr(self.client, method)(self.peer, name, path, **options)

    def id(self, path, **options):
        return lanebreak.folder_id(path, **options)


class Asyncio(Blocking):
    def copy(self, method, name, path, **options):
        async def copy():
            async with lanebreak.AsyncEndpoint("127.0.0.1:0") as endpoint:
                await getattr(endpoint, method)(self.peer, name, path, **options)

        asyncio.run(copy())

    def id(self, path, **options):
        return asyncio.run(lanebreak.folder_id_async(path, **options))


class Command(Blocking):
    def copy(self, method, name, path, **options):
        places = [path, f"{self.peer}/{name}"][:: 1 if "push" in method else -1]
        self.run("cp", *["-r"] * ("folder" in method), *places, **options)

    def id(self, path, **options):
        return self.run("id", path, **options)

    def run(self, *words, as_is=False, **options):
        flags = ["--as-is"] * as_is + [f"--{name}={value}" for name, value in options.items()]
        done = subprocess.run([BINARY, *words, *flags], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout.strip()


@pytest.fixture(params=[Blocking, Asyncio, Command])
def user(request, tmp_path, monkeypatch, client, start_folder):
    """Its server has `served/model`, which is also what it pushes."""
    monkeypatch.chdir(tmp_path)
    os.makedirs("served/model")
    return request.param(client, start_folder(tmp_path / "served").address)


def raises(user, error, match):
    return pytest.raises(RuntimeError if isinstance(user, Command) else error, match=match)


def test_a_short_file_goes_only_as_it_is(user):
    Path("served/model/a.safetensors").write_bytes(WHOLE[:-1])
    for method, name, path, result in [
        ("push_folder", "pushed", "served/model", "served/pushed/a.safetensors"),
        ("pull_folder", "model", "pulled", "pulled/a.safetensors"),
        ("push_file", "a.safetensors", "served/model/a.safetensors", "served/a.safetensors"),
        ("pull_file", "model/a.safetensors", "file", "file"),
    ]:
        with raises(user, IncompleteCheckpoint, r'a\.safetensors" is cut short.*--as-is'):
            user.copy(method, name, path)
        assert not Path(result).exists()
        user.copy(method, name, path, as_is=True)
        assert Path(result).read_bytes() == WHOLE[:-1]
    with raises(user, IncompleteCheckpoint, "cut short"):
        user.id("pulled")
    assert user.id("pulled", as_is=True) == user.id("served/model", as_is=True)


def test_a_version_is_taken_without_its_log_and_nothing_else_is(user):
    Path("served/model/a.safetensors").write_bytes(WHOLE)
    with open("served/model/train.log", "w"):
        wanted = {"version": user.id("served/model", exclude="*.log"), "exclude": "*.log"}
        user.copy("push_folder", "pushed", "served/model", **wanted)
        user.copy("pull_folder", "model", "pulled", **wanted)
        assert os.listdir("served/pushed") == os.listdir("pulled") == ["a.safetensors"]
        Path("served/model/a.safetensors").write_bytes(WHOLE[:-1] + b"5")
        for method, name, path in [("push_folder", "new", "served/model"), ("pull_folder", "model", "new")]:
            with raises(user, OtherVersion, f"not {wanted['version']}"):
                user.copy(method, name, path, **wanted)
    assert not Path("new").exists() and not Path("served/new").exists()
    for bad, match in [({"version": "latest"}, "64 hexadecimal"), ({"exclude": "[z-a]"}, "z-a")]:
        with raises(user, ValueError, match):
            user.copy("pull_folder", "model", "new", **bad)


def test_the_error_for_a_folder_that_never_rests_names_the_file(user):
    def write():
        while not stop.wait(0.05):
            with open("served/model/train.log", "a") as log:
                log.write("line\n")

    def error_of(action):
        # A busy host can hold the writer up for long enough, and the folder then has rested.
        for nth in range(20):
            try:
                action(f"copy-{nth}")
            except (RuntimeError, OSError, lanebreak.TransferError) as error:
                return str(error)
        return "none"

    Path("served/model/train.log").touch()
    Path("served/model/a.safetensors").write_bytes(WHOLE)
    stop, writer = threading.Event(), threading.Thread(target=write)
    writer.start()
    try:
        assert '"train.log"' in error_of(lambda name: user.copy("push_folder", name, "served/model"))
        assert '"train.log"' in error_of(lambda name: user.copy("pull_folder", "model", name))
        assert '"train.log"' in error_of(lambda _: user.id("served/model"))
    finally:
        stop.set()
        writer.join()
