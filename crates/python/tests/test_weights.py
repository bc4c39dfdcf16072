"""Which weights are taken for the same, and which for no others."""

import ctypes
import hashlib
import json
import os
import re
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest
from support import run_python

from lanebreak import _weights
from lanebreak._weights import BEFORE_LOADING, identify
from lanebreak.vllm._changes import Changes

OLD, NEW = "0" * 40, "1" * 40


@pytest.fixture
def model(tmp_path):
    return make(tmp_path / "models/current", "old")


def make(folder, weights):
    (folder / "part").mkdir(parents=True)
    for name in ["model.safetensors", "part/model.safetensors", "pytorch_model.bin", "config.json"]:
        (folder / name).write_text(f"{weights} {name}")
    return folder


def is_known(source, tag=None, **how):
    return identify(str(source), tag, **how) == identify(str(source), tag, **how)


def is_unedited(identity):
    return bool(re.fullmatch(f"{OLD} files [0-9a-f]{{16}}", identity))


def swap(one, other):
    one.rename(aside := one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


@pytest.mark.parametrize(
    "name", ["config.json", "model.safetensors.index.json", "hf_quant_config.json", "modeling.py", "a/b/c.pt"]
)
def test_whatever_says_how_the_weights_are_used_is_part_of_them(engines_start, model, name):
    before = identify(str(model), None)
    (model / name).parent.mkdir(parents=True, exist_ok=True)
    (model / name).write_text("other")
    assert is_known(model) and identify(str(model), None) != before


def test_a_file_that_is_renamed_may_no_longer_be_the_one_that_is_loaded(engines_start, model):
    before = identify(str(model), None)
    (model / "model.safetensors").rename(model / "consolidated.safetensors")
    assert identify(str(model), None) != before


def test_a_trainers_checkpoints_are_not_read_and_a_loop_of_links_ends(engines_start, model):
    before = identify(str(model), None)
    for name in ["checkpoint-500", "global_step7", ".git"]:
        make(model / name, "earlier")
    (model / "part/loop").symlink_to(model)
    assert identify(str(model), None) == before


def test_weights_that_no_file_shows_equal_no_others_unless_a_tag_vouches(engines_start, model, caplog):
    (bare := model.with_name("bare")).mkdir()
    (bare / "config.json").write_text("{}")
    unknown = [(source, {}) for source in ["s3://bucket/model", "someone/model", model / "deleted", bare]]
    unknown += [(model, {"load_format": name}) for name in ["dummy", "tensorizer", "remote_instance"]]
    for source, how in unknown:
        assert not is_known(source, **how) and is_known(source, "tag", **how)
        assert identify(str(source), "tag", **how) != identify(str(source), "other", **how)
    assert f"the KV of {bare} is not shared" in caplog.text and "weights_tag" in caplog.text


def test_a_tag_does_not_hide_that_the_files_differ(engines_start, model):
    assert identify(str(model), "tag") != identify(str(make(model.with_name("new"), "new")), "tag")


CHANGES = {
    "a file is overwritten": lambda old, new: (old / "part/model.safetensors").write_text("new"),
    "a file is moved in": lambda old, new: (new / "model.safetensors").rename(old / "model.safetensors"),
    "a file is removed": lambda old, new: (old / "model.safetensors").unlink(),
    "the folder is swapped": swap,
    "a folder above is swapped": lambda old, new: swap(old.parent, new.parent),
    "a link on the way is turned": lambda old, new: turn(old.parents[1] / "inner", new.parent),
}


def turn(link, target):
    link.unlink()
    link.symlink_to(target)


@pytest.fixture
def behind_links(model, tmp_path):
    (tmp_path / "inner").symlink_to("models")
    (tmp_path / "outer").symlink_to("inner/current")
    return tmp_path / "outer"


@pytest.mark.parametrize("change", CHANGES)
def test_files_that_change_as_an_engine_starts_equal_none(engines_start, model, behind_links, change):
    """It may have loaded the old ones, or some of each."""
    new = make(model.parents[1] / "staged/current", "new")
    engines_start.now()
    (model.parent / "engine.log").touch()
    model.parent.chmod(0o755)
    assert is_known(behind_links)
    CHANGES[change](model, new)
    assert not is_known(behind_links) and is_known(behind_links, "tag")


@pytest.fixture
def clock_behind(engines_start, monkeypatch):
    """No time of change is after the engine's start. The same goes for files that a mount brings."""
    # The changes are another host's, of which this kernel tells nothing.
    monkeypatch.setattr(_weights, "_inotify_of", lambda *_: -1)
    monkeypatch.setattr(_weights, "_process_start_ns", lambda: time.time_ns() + 3_600 * 10**9)


@pytest.mark.parametrize("change", CHANGES)
def test_files_that_change_as_an_engine_starts_equal_none_though_their_clock_is_behind(
    clock_behind, model, behind_links, change
):
    new = make(model.parents[1] / "staged/current", "newer")
    BEFORE_LOADING.look_at(str(behind_links))
    (model.parent / "engine.log").touch()
    model.parent.chmod(0o755)
    assert is_known(behind_links)
    CHANGES[change](model, new)
    assert not is_known(behind_links) and is_known(behind_links, "tag")


def make_up_times(monkeypatch, time_ns):
    stamp = _weights.stamp
    monkeypatch.setattr(_weights, "stamp", lambda path: tuple((*file[:3], time_ns) for file in stamp(path)))


@pytest.mark.parametrize("time_ns", [0, 1])
def test_files_of_the_same_names_lengths_and_times_are_told_apart_by_their_bytes(
    clock_behind, model, monkeypatch, time_ns
):
    make_up_times(monkeypatch, time_ns)
    BEFORE_LOADING.look_at(str(model))
    assert is_known(model)
    (model / "model.safetensors").write_text("new model.safetensors")
    assert not is_known(model)


@pytest.mark.parametrize(("first", "then"), [("loaded", "another"), ("another", "loaded")])
def test_files_are_compared_with_the_look_both_before_and_after_they_are_hashed(
    clock_behind, model, monkeypatch, first, then
):
    make_up_times(monkeypatch, 1)
    (weights := model / "model.safetensors").write_text("loaded")
    BEFORE_LOADING.look_at(str(model))
    digest = _weights.digest
    monkeypatch.setattr(_weights, "digest", lambda *files: (digest(*files), weights.write_text(then))[0])
    weights.write_text(first)
    assert identify(str(model), None).startswith("unidentified")


def test_files_that_came_after_the_look_equal_none(clock_behind, tmp_path):
    BEFORE_LOADING.look_at(str(tmp_path))
    assert not is_known(make(tmp_path, "new"))


def test_a_hubs_branch_that_moves_as_an_engine_starts_is_unknown_though_its_clock_is_behind(
    clock_behind, tmp_path
):
    (branches := tmp_path / "models--someone--model/refs").mkdir(parents=True)
    for commit in [OLD, NEW]:
        BEFORE_LOADING.look_at("someone/model", None, str(tmp_path))
        (branches / "main").write_text(commit)
        # The first was downloaded by the engine itself.
        assert is_known("someone/model", download_dir=str(tmp_path)) == (commit == OLD)


@pytest.mark.parametrize(
    "change", ["the folder is swapped", "a folder above is swapped", "a link on the way is turned"]
)
def test_files_that_are_put_back_as_an_engine_starts_equal_none_though_their_clock_is_behind(
    engines_start, monkeypatch, model, behind_links, change
):
    new = make(model.parents[1] / "staged/current", "newer")
    engines_start.now()
    monkeypatch.setattr(_weights, "_process_start_ns", lambda: time.time_ns() + 3_600 * 10**9)
    BEFORE_LOADING.look_at(str(behind_links))
    CHANGES[change](model, new)
    CHANGES[change](model, model if "link" in change else new)
    assert (behind_links / "config.json").read_text().startswith("old") and not is_known(behind_links)


@pytest.mark.xfail(
    reason="bug-engines-share-kv-across-a-small-change-of-weights", strict=True, raises=AssertionError
)
def test_files_that_are_changed_and_put_back_equal_none_though_their_times_do_not_follow(
    clock_behind, model, monkeypatch
):
    make_up_times(monkeypatch, 0)
    BEFORE_LOADING.look_at(str(model))
    old = (weights := model / "model.safetensors").read_text()
    weights.write_text("what the engine loads")
    weights.write_text(old)
    assert not is_known(model)


@pytest.mark.parametrize("how", ["written", "renamed", "read"])
def test_files_that_this_host_changes_and_puts_back_equal_none_though_their_times_do_not_follow(
    engines_start, model, monkeypatch, how
):
    def inotify_or_skip(*files, inotify_of=_weights._inotify_of):
        inotify, in_delete_self = inotify_of(*files), 0x400
        if ctypes.CDLL(None).inotify_add_watch(inotify, bytes(model), in_delete_self) < 0:
            pytest.skip("it needs an inotify instance and watches")
        return inotify

    monkeypatch.setattr(_weights, "_inotify_of", inotify_or_skip)
    make_up_times(monkeypatch, 0)
    BEFORE_LOADING.look_at(str(model))
    old = (weights := model / "model.safetensors").read_text()
    if how == "written":
        weights.write_text("what the engine loads")
        weights.write_text(old)
    elif how == "renamed":
        weights.rename(model / "aside").rename(weights)
    # That goes by times too.
    monkeypatch.setattr(BEFORE_LOADING, "check_way", lambda *_: None)
    assert is_known(model) == (how == "read")


def test_files_are_followed_no_longer_once_they_are_found_to_be_unknown(engines_start, model):
    BEFORE_LOADING.look_at(str(model))
    assert not is_known(model, load_format="dummy")
    assert not BEFORE_LOADING._glances and not BEFORE_LOADING._inotifies


def is_known_after_a_mount(source, staged, target, cache="", times="true"):
    apart = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run(["env", *apart, "mount", "--bind", staged, staged], capture_output=True).returncode:
        pytest.skip("it needs mounts of its own")
    program = """if True:
        import subprocess, sys, threading, types, lanebreak._weights as it
        model, staged, target, cache, times = sys.argv[1:]
        it._process_start_ns = lambda: 2**63
        if times == "made up":
            it.stamp = lambda path, stamp=it.stamp: tuple((*file[:3], 0) for file in stamp(path))
        has_looked_again = threading.Event()
        it.time = types.SimpleNamespace(sleep=lambda _: has_looked_again.set())
        it.BEFORE_LOADING.look_at(model, None, cache)
        subprocess.run(["mount", "--bind", staged, target], check=True)
        # The engine loads them now.
        has_looked_again.wait(20)
        subprocess.run(["umount", "--lazy", target], check=True)
        print(it.identify(model, None, download_dir=cache))
    """
    command = [*apart, sys.executable, "-c", program, source, staged, target, cache, times]
    return not subprocess.check_output(command, text=True).startswith("unidentified")


@pytest.mark.parametrize("is_over_them", [True, False])
def test_files_that_are_mounted_over_only_while_an_engine_loads_them_equal_none(model, is_over_them):
    staged = make(model.with_name("staged"), "newer")
    assert is_known_after_a_mount(model, staged, model if is_over_them else staged) != is_over_them


def test_a_mount_is_seen_though_it_brings_files_of_the_same_names_lengths_and_times(model):
    assert not is_known_after_a_mount(model, make(model.with_name("staged"), "new"), model, times="made up")


@pytest.mark.parametrize("target", [".", "models--someone--model/blobs", "models--someone--other"])
def test_a_hubs_model_that_is_mounted_over_only_while_an_engine_loads_it_equals_none(model, tmp_path, target):
    copy = (cache := tmp_path / "a cache") / "models--someone--model"
    for folder in [copy / "refs", cache / target]:
        folder.mkdir(parents=True, exist_ok=True)
    (copy / "refs/main").write_text(OLD)
    assert is_known_after_a_mount("someone/model", model, cache / target, cache) == target.endswith("other")


@pytest.mark.parametrize("limit", ["max_inotify_instances", "max_inotify_watches"])
@pytest.mark.parametrize("is_on_a_hub", [True, False])
@pytest.mark.parametrize(("file_system", "is_trusted"), [("tmpfs", True), ("ramfs", False)])
def test_with_no_inotify_to_spare_files_are_known_only_where_their_times_are_sure_to_follow(
    tmp_path, file_system, is_trusted, is_on_a_hub, limit
):
    """ramfs stands for FUSE, and any other whose times the kernel may not keep."""
    weights = download(tmp_path / "staged")
    (cache := tmp_path / "cache").mkdir()
    # Both the limit and the mount are this namespace's own.
    prepare = (
        f'echo 0 > /proc/sys/user/{limit} && mount -t {file_system} none "$0" && cp -a "$0/../staged/." "$0"'
    )
    apart = ["unshare", "--map-root-user", "--mount", "sh", "-c", f'{prepare} && exec "$@"', cache]
    if subprocess.run(["env", *apart, "true"], capture_output=True).returncode:
        pytest.skip("it needs mounts and limits of its own")
    program = """if True:
        import sys, lanebreak._weights as it
        it._process_start_ns = lambda: 2**63
        it.BEFORE_LOADING.look_at(sys.argv[1], None, sys.argv[2])
        print(it.identify(sys.argv[1], None, download_dir=sys.argv[2]))
    """
    source = "someone/model" if is_on_a_hub else cache / weights.parent.relative_to(tmp_path / "staged")
    found = subprocess.check_output([*apart, sys.executable, "-c", program, source, cache], text=True)
    assert found.startswith("unidentified") != is_trusted


def test_an_engine_begins_to_start_when_its_process_does(model):
    assert not is_known(model)
    # The kernel tells a process's start to a tick.
    time.sleep(3 / os.sysconf("SC_CLK_TCK"))
    program = "import sys, lanebreak._weights as it; print(it.identify(sys.argv[1], None))"
    assert run_python(program, model) == run_python(program, model)


def test_a_branch_of_a_hub_is_known_by_the_commit_that_this_host_had(engines_start, tmp_path, monkeypatch):
    def download(commit, cache="default"):
        copy = tmp_path / cache / "models--someone--model"
        for folder in ["refs", f"snapshots/{commit}"]:
            (copy / folder).mkdir(parents=True, exist_ok=True)
        (copy / "refs/main").write_text(commit)

    constants = SimpleNamespace(HF_HUB_CACHE=str(tmp_path / "default"))
    monkeypatch.setitem(sys.modules, "huggingface_hub.constants", constants)
    engines_start.now()
    download(OLD)
    assert identify("someone/model", None) == OLD
    download(NEW)
    assert not is_known("someone/model") and identify("someone/model", None, revision=OLD) == OLD
    engines_start.now()
    assert identify("someone/model", None) == NEW and not is_known("someone/model", revision="other")
    download(OLD, "chosen")
    assert not is_known("someone/model", download_dir=str(tmp_path / "chosen"))


@pytest.mark.parametrize("keeps_its_link", [True, False])
@pytest.mark.parametrize("name", ["config.json", "model.safetensors"])
def test_a_file_that_is_edited_in_a_hubs_cache_is_not_its_commits(
    engines_start, tmp_path, name, keeps_its_link
):
    (snapshot := tmp_path / "models--someone--model/snapshots" / OLD).mkdir(parents=True)
    blobs = {"config.json": hashlib.sha1(b"blob 3\0old"), "model.safetensors": hashlib.sha256(b"old")}
    for file, digest in blobs.items():
        (blob := tmp_path / digest.hexdigest()).write_text("old")
        (snapshot / file).symlink_to(blob)
    how = {"revision": OLD, "download_dir": str(tmp_path)}
    engines_start.now()
    seen = [identify("someone/model", None, **how)]
    if not keeps_its_link:
        (snapshot / name).unlink()
    for text in ["new", "newer"]:
        (snapshot / name).write_text(text)
        assert not is_known("someone/model", **how)
        engines_start.now()
        assert is_known("someone/model", **how)
        seen.append(identify("someone/model", None, **how))
    assert is_unedited(seen[0]) and len(set(seen)) == 3
    download(tmp_path / "other", "config.json", "git", content="old")
    download(tmp_path / "other", content="old")
    assert seen[0] == identify_in(tmp_path / "other")


def download(cache, name="model.safetensors", layout="lfs", commit=OLD, content=None):
    """As `huggingface_hub` lays a file out."""
    copy, content = cache / "models--someone--model", (content or f"{commit} {name}").encode()
    head = b"blob %d\0" % len(content) if "git" in layout else b""
    blob = copy / "blobs" / (hashlib.sha1 if layout == "git" else hashlib.sha256)(head + content).hexdigest()
    file, shared = copy / "snapshots" / commit / name, cache / "blobs/ee" / ("e" * 64)
    for folder in [blob.parent, file.parent, shared.parent, copy / "refs"]:
        folder.mkdir(parents=True, exist_ok=True)
    (copy / "refs/main").write_text(OLD)
    if layout == "xet":
        blob.symlink_to(os.path.relpath(shared, blob.parent))
    (file if layout == "no links" else blob).write_bytes(content)
    if layout != "no links":
        file.symlink_to(os.path.relpath(blob, file.parent))
    return file


def identify_in(cache, tag=None):
    return identify("someone/model", tag, revision=OLD, download_dir=str(cache))


@pytest.mark.parametrize("layout", ["lfs", "xet", "git", "git with SHA-256"])
def test_a_model_that_an_engine_downloads_as_it_starts_is_known_by_its_commit(
    engines_start, tmp_path, layout
):
    download(tmp_path, commit=NEW)
    download(tmp_path / "earlier", "config.json", "git")
    # The hub chooses the kind of hash, but each host whether it has the shared store.
    download(tmp_path / "earlier", layout="lfs" if layout == "xet" else layout)
    engines_start.now()
    download(tmp_path, "config.json", "git")
    BEFORE_LOADING.look_at("someone/model", OLD, str(tmp_path))
    download(tmp_path, layout=layout).resolve().with_suffix(".incomplete").touch()
    assert is_unedited(found := identify_in(tmp_path)) and found == identify_in(tmp_path / "earlier")


@pytest.mark.parametrize("layout", ["lfs", "xet", "no links"])
def test_a_hubs_model_is_told_from_a_copy_in_which_every_file_is_edited(engines_start, tmp_path, layout):
    *_, edited = (download(tmp_path / host, layout=layout) for host in "abc")
    edited.write_text("new")
    assert identify_in(tmp_path / "a") == identify_in(tmp_path / "b") != identify_in(tmp_path / "c")
    # One that downloads as it starts has the same tagged identity.
    engines_start.now()
    download(tmp_path / "d", layout=layout)
    assert identify_in(tmp_path / "d", "tag") == identify_in(tmp_path / "a", "tag")


def test_a_hubs_model_from_which_a_file_was_removed_is_not_its_commits(engines_start, tmp_path):
    download(tmp_path)
    (settings := download(tmp_path, "hf_quant_config.json", "git")).unlink()
    assert identify_in(tmp_path).startswith("unidentified")
    settings.write_text("edited")
    assert identify_in(tmp_path).startswith(f"{OLD} edited")


def test_an_edit_in_a_hubs_cache_that_is_undone_as_an_engine_starts_leaves_it_unknown(
    engines_start, tmp_path
):
    old = (weights := download(tmp_path)).read_text()
    weights.write_text("what the engine loads")
    BEFORE_LOADING.look_at("someone/model", OLD, str(tmp_path))
    weights.write_text(old)
    assert identify_in(tmp_path).startswith("unidentified")


def test_a_file_that_is_written_after_its_download_or_linked_anew_leaves_a_hubs_model_unknown(
    engines_start, tmp_path
):
    written, linked = download(tmp_path / "a"), download(tmp_path / "b")
    BEFORE_LOADING.look_at("someone/model", OLD, str(tmp_path / "b"))
    engines_start.now()
    written.write_bytes(written.read_bytes())
    turn(linked, linked.readlink())
    assert [identify_in(tmp_path / host).partition("-")[0] for host in "ab"] == ["unidentified"] * 2


@pytest.mark.parametrize("layout", ["lfs", "no links"])
def test_the_list_of_a_commits_files_says_which_are_the_hubs(engines_start, tmp_path, layout):
    weights, other = download(tmp_path, layout=layout), download(tmp_path, commit=NEW)
    entry = {"blob_id": NEW, "lfs_sha256": hashlib.sha256(weights.read_bytes()).hexdigest()}
    (lists := weights.parents[2] / "trees").mkdir()
    (lists / f"{OLD}.json").write_text(json.dumps({"files": {weights.name: entry}}))
    download(tmp_path / "other")
    assert is_unedited(found := identify_in(tmp_path)) and found == identify_in(tmp_path / "other")
    weights.rename(other.with_name("kept.safetensors"))
    weights.symlink_to(other.readlink())
    assert identify_in(tmp_path).startswith(f"{OLD} edited")


@pytest.mark.parametrize("setting", ["VLLM_USE_MODELSCOPE", "SGLANG_USE_MODELSCOPE"])
def test_a_model_from_modelscope_is_not_taken_for_its_namesake(engines_start, tmp_path, monkeypatch, setting):
    download(tmp_path)
    assert is_known("someone/model", download_dir=str(tmp_path))
    monkeypatch.setenv(setting, "True")
    assert not is_known("someone/model", download_dir=str(tmp_path))


def test_an_adapter_that_is_edited_in_a_hubs_cache_is_not_its_commits(engines_start, tmp_path, monkeypatch):
    def seen_by(engine, host):
        constants = SimpleNamespace(HF_HUB_CACHE=str(tmp_path / host))
        monkeypatch.setitem(sys.modules, "huggingface_hub.constants", constants)
        fields = {
            "lora_name": "a",
            "lora_path": "someone/model",
            "lora_int_id": 1,
            "is_3d_lora_weight": False,
        }
        return engine.of_adapter(SimpleNamespace(**fields))

    running = Changes(None)
    assert seen_by(running, "a") is None
    weights, _ = download(tmp_path / "a"), download(tmp_path / "b", layout="xet")
    assert (old := seen_by(running, "a")) and seen_by(Changes(None), "b") == old
    weights.write_text("new")
    assert seen_by(running, "a") is None and seen_by(Changes(None), "a") not in (old, None)
