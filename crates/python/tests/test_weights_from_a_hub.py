"""Edits by hand in a hub's cache, and the downloads that must not be taken for them.

`crates/python/engines/check_hub.py` has the real `huggingface_hub`.
"""

import hashlib
import itertools
import json
import os
import shutil
import sys
from pathlib import Path

import pytest
from support import eventually
from test_vllm_connector import Unset
from test_weights import NEW, OLD, download, identify_in, is_unedited, turn

from lanebreak import _downloads, _inotify
from lanebreak._files import files_under
from lanebreak._weights import BEFORE_LOADING, identify
from lanebreak.vllm._changes import Changes
from lanebreak.vllm._layout import weights_of

SHARDS = ["model-1.safetensors", "model-2.safetensors"]
INDEX = "model.safetensors.index.json"


@pytest.fixture
def inotify(tmp_path):
    if (instance := _inotify.open_instance()) >= 0:
        has_watches = _inotify.add_watch(instance, tmp_path, _inotify.WRITTEN) >= 0
        os.close(instance)
    if instance < 0 or not has_watches:
        pytest.skip("it needs an inotify instance and watches")


@pytest.fixture
def from_another_host(monkeypatch):
    """The kernel tells nothing of what that does."""
    monkeypatch.setattr(_inotify, "open_instance", lambda: -1)
    monkeypatch.setattr(_inotify, "_has_true_times", lambda _: True)


def fill(cache, names, layout="lfs", contents=None):
    """Returns the snapshot."""
    for name in names:
        content = {
            INDEX: json.dumps({"weight_map": dict(zip("ab", SHARDS, strict=True))}),
            **(contents or {}),
        }
        download(cache, name, layout, content=content.get(name))
    return cache / "models--someone--model/snapshots" / OLD


def use_cache(cache, monkeypatch):
    monkeypatch.setitem(sys.modules, "huggingface_hub.constants", Unset(HF_HUB_CACHE=str(cache)))


def keep_list(snapshot):
    files = [file for file in snapshot.rglob("*") if file.is_file()]
    hashes = {
        str(file.relative_to(snapshot)): hashlib.sha256(file.read_bytes()).hexdigest() for file in files
    }
    entries = {name: {"blob_id": NEW, "lfs_sha256": digest} for name, digest in hashes.items()}
    (lists := snapshot.parents[1] / "trees").mkdir()
    (lists / f"{OLD}.json").write_text(json.dumps({"files": entries}))


def remove_with_its_blob(file):
    file.resolve().unlink()
    file.unlink(missing_ok=True)


def remove_and_add_another(file):
    file.unlink()
    file.with_name("notes.txt").touch()


REMOVALS = {
    "with its blob": ("lfs", remove_with_its_blob),
    "its blob alone": ("lfs", lambda file: file.resolve().unlink()),
    "without links": ("no links", remove_with_its_blob),
    "where another is added": ("lfs", remove_and_add_another),
}


@pytest.mark.parametrize("removal", REMOVALS)
@pytest.mark.parametrize("name", ["model.safetensors", "hf_quant_config.json", INDEX])
def test_a_model_that_lacks_a_file_that_would_be_loaded_is_not_its_commits(
    engines_start, tmp_path, name, removal
):
    """An engine that cannot reach the hub then loads the other weights, or these in another way."""
    layout, remove = REMOVALS[removal]
    names = [
        "config.json",
        "model.safetensors",
        "pytorch_model.bin",
        name,
        *(SHARDS if name == INDEX else []),
    ]
    for host in "ab":
        keep_list(snapshot := fill(tmp_path / host, set(names), layout))
    assert identify_in(tmp_path / "a") == identify_in(tmp_path / "b")
    remove(snapshot / name)
    assert identify_in(tmp_path / "a") != identify_in(tmp_path / "b")


@pytest.mark.parametrize("name", ["config.json", INDEX, SHARDS[1]])
def test_a_link_that_is_turned_to_another_blob_is_seen_without_a_list(engines_start, tmp_path, name):
    for host in "ab":
        snapshot = fill(tmp_path / host, ["config.json", INDEX, *SHARDS])
        other = download(tmp_path / host, name, commit=NEW)
    ours, theirs = (snapshot / name).readlink(), other.readlink()
    turn(snapshot / name, theirs)
    turn(other, ours)
    assert identify_in(tmp_path / "a") != identify_in(tmp_path / "b")


@pytest.mark.parametrize(
    ("load_format", "kept", "removed"),
    [
        ("auto", "adapter_model.safetensors", "adapter_config.json"),
        ("mistral", "consolidated.safetensors", "params.json"),
        ("auto", "text/model.safetensors", "audio/model.safetensors"),
    ],
)
def test_other_kinds_of_model_are_known_by_their_own_files(
    engines_start, tmp_path, load_format, kept, removed
):
    fill(tmp_path / "a", [kept, removed])
    fill(tmp_path / "b", [kept])
    how = {"revision": OLD, "load_format": load_format}
    one, other = (identify("someone/model", None, download_dir=str(tmp_path / host), **how) for host in "ab")
    assert is_unedited(one) and one != other


UNNEEDED = """tokenizer.json original/params.json original/consolidated.00.pth convert.py
sparse_attention_config.json""".split()
QUANTIZED = {"config.json": '{"quantization_config": {"bits": 4}}'}


@pytest.mark.parametrize(
    ("load_format", "needed", "others"),
    [
        ("auto", ["config.json", "model.safetensors"], ["pytorch_model.bin", "quantize_config.json"]),
        ("auto", ["config.json", INDEX, *SHARDS], ["consolidated.safetensors", "params.json"]),
        ("auto", ["config.json", "pytorch_model.bin"], ["pytorch_model.bin.index.json", "model.pt"]),
        ("pt", ["config.json", "model.pt"], ["model.safetensors"]),
        ("mistral", ["params.json", "consolidated.safetensors"], ["config.json", INDEX, *SHARDS]),
    ],
)
def test_hosts_that_hold_different_files_share_if_they_load_the_same(
    engines_start, tmp_path, load_format, needed, others
):
    fill(tmp_path / "a", needed, contents=QUANTIZED)
    keep_list(fill(tmp_path / "b", needed + others + UNNEEDED, "no links", QUANTIZED))
    how = {"revision": OLD, "load_format": load_format}
    assert (
        len({identify("someone/model", None, download_dir=str(tmp_path / host), **how) for host in "ab"}) == 1
    )


@pytest.mark.parametrize(
    ("needed", "others"),
    [
        (["consolidated.safetensors"], ["params.json", "config.json", INDEX, *SHARDS]),
        ([INDEX, *SHARDS], ["config.json", "hf_quant_config.json"]),
    ],
)
def test_a_vllm_worker_on_a_host_that_has_only_the_weights_agrees_with_the_others(
    engines_start, tmp_path, needed, others
):
    """It is sent the model's configuration. And vLLM takes Mistral's files where there are both kinds."""

    def seen_on(host):
        loading = Unset(load_format="auto", download_dir=str(tmp_path / host))
        config = Unset(load_config=loading, kv_transfer_config=Unset(kv_connector_extra_config={}))
        return weights_of(Unset(model="someone/model", revision=OLD), config)

    fill(tmp_path / "a", needed)
    fill(tmp_path / "b", needed + others)
    assert seen_on("a") == seen_on("b") != seen_on("c")


@pytest.mark.parametrize(("load_format", "stem"), [("auto", "model"), ("mistral", "consolidated")])
def test_hosts_share_a_model_of_one_shard_whether_or_not_they_have_its_index(
    engines_start, tmp_path, load_format, stem
):
    shard, index = f"{stem}.safetensors", f"{stem}.safetensors.index.json"
    fill(tmp_path / "a", [shard])
    fill(tmp_path / "b", [shard, index], contents={index: json.dumps({"weight_map": {"a": shard}})})
    how = {"revision": OLD, "load_format": load_format}
    one, other = (identify("someone/model", None, download_dir=str(tmp_path / host), **how) for host in "ab")
    assert one == other


def test_an_index_of_one_shard_counts_if_it_lists_other_tensors_than_the_shard(engines_start, tmp_path):
    """SGLang takes the tensors' names from it, and chooses by them how to quantize."""
    header, shard = json.dumps({"__metadata__": {}, "a": {}, "a.scale": {}}), "model.safetensors"
    contents = {shard: len(header).to_bytes(8, "little").decode() + header}
    fill(tmp_path / "without", [shard], contents=contents)
    for host, tensors in {"right": ["a", "a.scale"], "turned": ["a"]}.items():
        contents[INDEX] = json.dumps({"weight_map": dict.fromkeys(tensors, shard)})
        fill(tmp_path / host, [shard, INDEX], contents=contents)
    without, right, turned = (identify_in(tmp_path / host) for host in ["without", "right", "turned"])
    assert without == right != turned


def test_a_model_is_the_same_whether_or_not_its_weights_have_a_cache_of_their_own(
    engines_start, tmp_path, monkeypatch
):
    fill(tmp_path / "a", ["config.json", "model.safetensors"])
    together = identify_in(tmp_path / "a")
    use_cache(tmp_path / "default", monkeypatch)
    fill(tmp_path / "default", ["config.json", "pytorch_model.bin"])
    fill(tmp_path / "b", ["model.safetensors"])
    assert identify_in(tmp_path / "b") == together


def look_at(cache):
    BEFORE_LOADING.look_at("someone/model", OLD, str(cache))


def is_unknown(cache):
    return identify_in(cache).startswith("unidentified")


def look_and_wait_for_the_thread(cache, monkeypatch):
    """It lists the folders a second time unasked."""
    listings, original = [], _downloads.Downloads._list
    monkeypatch.setattr(_downloads.Downloads, "_list", lambda self: listings.append(original(self)))
    look_at(cache)
    eventually(lambda: len(listings) >= 2)


def is_followed(file):
    return file in BEFORE_LOADING._downloads["someone/model", OLD]._first_seen


def put_in_its_place(file):
    """Returns how to undo it, as do the next."""
    file.rename(aside := file.parent.with_name("aside"))
    file.write_text("what the engine loads")
    return lambda: aside.replace(file)


def link_elsewhere(link):
    before = link.readlink()
    turn(link, "elsewhere")
    return lambda: turn(link, before)


def edit(file):
    before = file.read_text()
    file.write_text("what the engine loads")
    return lambda: file.write_text(before)


def add_another(file):
    (added := file.with_name("hf_quant_config.json")).write_text("{}")
    return added.unlink


def move_aside(folder):
    folder.rename(aside := folder.with_name("aside"))
    return lambda: aside.rename(folder)


UNDONE = {
    "a link is replaced": ("lfs", put_in_its_place),
    "a link is turned": ("lfs", link_elsewhere),
    "a link to the shared store is turned": (
        "xet",
        lambda file: link_elsewhere(file.parent / file.readlink()),
    ),
    "a file is replaced": ("no links", put_in_its_place),
    "a file is edited": ("no links", edit),
    "a file is added": ("lfs", add_another),
    "the snapshot is swapped": ("lfs", lambda file: move_aside(file.parent)),
    "the blobs are swapped": ("lfs", lambda file: move_aside(file.resolve().parent)),
    "the cache is swapped": ("lfs", lambda file: move_aside(file.parents[3])),
}


def arrive(cache, layout):
    """A download without links is renamed into its place."""
    if layout != "no links":
        return download(cache, layout=layout)
    staged = fill(cache.with_name("staged"), ["model.safetensors"], layout)
    keep_list(staged)
    (snapshot := cache / staged.relative_to(staged.parents[2])).mkdir(parents=True, exist_ok=True)
    (staged.parents[1] / "trees").rename(snapshot.parents[1] / "trees")
    return (staged / "model.safetensors").rename(snapshot / "model.safetensors")


@pytest.mark.parametrize("change", UNDONE)
@pytest.mark.parametrize("when", ["before the engine", "by the engine"])
def test_a_hubs_model_that_is_changed_and_put_back_as_it_is_loaded_equals_none(
    engines_start, inotify, tmp_path, when, change
):
    layout, make_change = UNDONE[change]
    download(cache := tmp_path / "cache", "config.json", "git")
    file = when == "before the engine" and arrive(cache, layout)
    engines_start.now()
    look_at(cache)
    file = file or arrive(cache, layout)
    # The clock of files moves by ticks.
    wait_for_a_tick(tmp_path)
    make_change(file)()
    assert is_unknown(cache)


@pytest.mark.parametrize("change", [None, "a link is replaced", "a link is turned", "a file is edited"])
@pytest.mark.parametrize("is_told", [True, False])
def test_a_download_to_a_new_cache_is_told_from_a_change_that_follows_it(
    engines_start, tmp_path, request, is_told, change
):
    if not is_told:
        request.getfixturevalue("from_another_host")
    layout, make_change = UNDONE.get(change, ("xet", None))
    engines_start.now()
    look_at(cache := tmp_path / "home/cache")
    tmp_path.joinpath("home").mkdir()
    file = arrive(cache, layout)
    eventually(lambda: is_followed(file))
    wait_for_a_tick(tmp_path)
    if make_change:
        make_change(file)()
    assert is_unknown(cache) == bool(change)


def test_a_file_that_comes_just_after_a_listing_and_in_the_same_tick_is_followed(
    engines_start, from_another_host, tmp_path, monkeypatch
):
    def list_and_download(folder, entering):
        found = list(files_under(folder, entering))
        if snapshot / "config.json" in found and weights not in found:
            download(tmp_path)
        return found

    snapshot = fill(tmp_path, ["modeling.py"])
    weights = snapshot / "model.safetensors"
    # The folder's time moves for the configuration, and not again for the weights.
    monkeypatch.setattr(_downloads, "_modified_ns", lambda folder: (folder / "config.json").exists())
    monkeypatch.setattr(_downloads, "files_under", list_and_download)
    look_and_wait_for_the_thread(tmp_path, monkeypatch)
    download(tmp_path, "config.json")
    eventually(lambda: is_followed(weights))
    wait_for_a_tick(tmp_path)
    link_elsewhere(weights)()
    assert is_unknown(tmp_path)


def test_this_hosts_download_to_a_new_cache_is_followed_though_no_folders_time_moves(
    engines_start, inotify, tmp_path, monkeypatch
):
    monkeypatch.setattr(_downloads, "_modified_ns", lambda folder: 0)
    look_and_wait_for_the_thread(cache := tmp_path / "cache", monkeypatch)
    file = download(cache)
    eventually(lambda: is_followed(file))


@pytest.fixture
def no_thread(monkeypatch):
    """It has no turn until the loading is over, as when other code holds Python's lock."""
    monkeypatch.setattr(_downloads.Downloads, "_follow", lambda self: None)


@pytest.mark.parametrize("change", ["the blobs are swapped", "the cache is swapped", "a file comes twice"])
def test_a_change_to_a_new_file_is_seen_though_the_thread_has_had_no_turn(
    engines_start, inotify, no_thread, tmp_path, change
):
    snapshot = fill(cache := tmp_path / "cache", ["README.md"])
    look_at(cache)
    file = download(cache)
    if change == "a file comes twice":
        (staged := tmp_path / "staged").symlink_to(file.readlink())
        staged.replace(snapshot / file.name)
    else:
        UNDONE[change][1](file)()
    assert is_unknown(cache)


def test_a_swap_of_the_shared_store_is_seen(engines_start, inotify, tmp_path):
    file = download(tmp_path, layout="xet")
    look_at(tmp_path)
    move_aside(file.resolve().parent)()
    assert is_unknown(tmp_path)


def test_a_model_is_unknown_if_inotify_has_dropped_events(engines_start, inotify, no_thread, tmp_path):
    if (limit := int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())) > 100_000:
        pytest.skip("this host's queue is too long to fill")
    snapshot = fill(tmp_path, SHARDS)
    look_at(tmp_path)
    # Only an event that repeats the last is merged with it.
    for count in range(limit + 1):
        os.close(os.open(snapshot / SHARDS[count % 2], os.O_RDONLY))
    assert is_unknown(tmp_path)


@pytest.mark.parametrize("load_format", ["auto", "dummy"])
def test_no_thread_or_descriptor_follows_a_hubs_cache_once_the_weights_are_loaded(
    engines_start, inotify, tmp_path, load_format
):
    download(tmp_path)
    look_at(tmp_path)
    downloads = BEFORE_LOADING._downloads["someone/model", OLD]
    instance = Path(f"/proc/self/fd/{downloads._instance}")
    assert "inotify" in os.path.realpath(instance)
    identify("someone/model", None, revision=OLD, download_dir=str(tmp_path), load_format=load_format)
    assert not downloads._thread.is_alive() and "inotify" not in os.path.realpath(instance)


def test_a_downloads_temporary_file_does_no_harm(engines_start, tmp_path):
    """Without links, the library makes one beside each file."""
    file = download(tmp_path)
    look_at(tmp_path)
    (temporary := file.with_name("tokenizer.json.0f.tmp")).write_text("{}")
    temporary.unlink()
    assert not is_unknown(tmp_path)


def test_weights_of_another_folder_may_be_read_during_a_download(engines_start, tmp_path):
    others = download(tmp_path, "original/consolidated.00.pth")
    look_at(tmp_path)
    others.read_bytes()
    download(tmp_path)
    assert not is_unknown(tmp_path)


def test_a_file_is_followed_if_it_comes_in_the_tick_of_a_change_that_only_a_listing_saw(
    engines_start, from_another_host, tmp_path, monkeypatch
):
    def list_between_downloads(folder, entering):
        if is_second := next(listings) == 2:
            download(tmp_path, "config.json")
        found = list(files_under(folder, entering))
        if is_second:
            download(tmp_path)
        return found

    snapshot, listings = fill(tmp_path, ["modeling.py"]), itertools.count(1)
    monkeypatch.setattr(_downloads, "_modified_ns", lambda folder: (folder / "config.json").exists())
    monkeypatch.setattr(_downloads, "files_under", list_between_downloads)
    look_at(tmp_path)
    eventually(lambda: is_followed(snapshot / "model.safetensors"))


def wait_for_a_tick(folder):
    (probe := folder / "clock").touch()
    before = probe.stat().st_ctime_ns
    eventually(lambda: probe.touch() or probe.stat().st_ctime_ns > before)


@pytest.mark.parametrize("change", ["a link is replaced", "a link is turned", "a file is edited"])
def test_a_change_that_is_undone_before_the_loading_begins_does_no_harm(engines_start, tmp_path, change):
    layout, make_change = UNDONE[change]
    file = arrive(cache := tmp_path / "cache", layout)
    before = identify_in(cache)
    engines_start.now()
    make_change(file)()
    look_at(cache)
    assert file.read_text() == f"{OLD} model.safetensors" and identify_in(cache) == before


def test_what_happens_to_another_commit_as_a_model_is_loaded_does_no_harm(engines_start, tmp_path):
    download(tmp_path)
    other = download(tmp_path, commit=NEW)
    look_at(tmp_path)
    remove_with_its_blob(other)
    other.parent.rmdir()
    download(tmp_path, "config.json", commit=NEW)
    assert not is_unknown(tmp_path)


def test_another_commit_may_be_deleted_while_the_branch_is_yet_to_be_downloaded(engines_start, tmp_path):
    other = download(tmp_path, commit=NEW)
    (tmp_path / "models--someone--model/refs/main").unlink()
    BEFORE_LOADING.look_at("someone/model", None, str(tmp_path))
    remove_with_its_blob(other)
    other.parent.rmdir()
    download(tmp_path)
    assert is_unedited(identify("someone/model", None, download_dir=str(tmp_path)))


def test_a_snapshot_that_is_deleted_once_it_is_loaded_does_not_pass_for_the_commit(engines_start, tmp_path):
    edit(file := download(tmp_path))
    look_at(tmp_path)
    shutil.rmtree(file.parents[2])
    assert is_unknown(tmp_path)


def test_a_blob_that_this_host_edits_and_puts_back_is_seen_though_its_times_do_not_follow(
    engines_start, inotify, tmp_path, monkeypatch
):
    monkeypatch.setattr(_downloads, "_times_of", lambda file: 0)
    file = download(tmp_path)
    look_at(tmp_path)
    edit(file)()
    assert is_unknown(tmp_path)


@pytest.mark.parametrize("is_loaded", [True, False])
def test_weights_that_come_after_others_were_loaded_in_their_stead_do_not_speak_for_those(
    engines_start, inotify, tmp_path, is_loaded
):
    others = download(tmp_path, "pytorch_model.bin")
    look_at(tmp_path)
    if is_loaded:
        others.read_bytes()
    download(tmp_path).read_bytes()
    assert is_unknown(tmp_path) == is_loaded


def test_a_link_under_a_name_that_the_commit_lacks_is_an_edit(engines_start, tmp_path):
    keep_list(snapshot := fill(tmp_path, ["model.safetensors"]))
    (snapshot / "processor_config.json").symlink_to(download(tmp_path, "config.json", commit=NEW).readlink())
    assert identify_in(tmp_path).startswith(f"{OLD} edited")


def test_a_file_that_is_added_does_not_hide_the_blob_of_one_that_is_listed_and_gone(engines_start, tmp_path):
    keep_list(snapshot := fill(tmp_path, ["model.safetensors", "processor_config.json"]))
    remove_and_add_another(snapshot / "processor_config.json")
    assert is_unknown(tmp_path)


def test_an_edit_is_seen_in_a_cache_that_is_named_from_the_home_folder(engines_start, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    edit(download(tmp_path / "cache"))
    assert identify_in("~/cache").startswith(f"{OLD} edited")


def test_an_edit_in_the_cache_that_was_loaded_is_not_one_in_the_other(engines_start, tmp_path, monkeypatch):
    seen = set()
    for edited in ["default", "chosen"]:
        use_cache(tmp_path / edited / "default", monkeypatch)
        files = {cache: download(tmp_path / edited / cache) for cache in ["default", "chosen"]}
        edit(files[edited])
        seen.add(identify_in(tmp_path / edited / "chosen"))
    assert len(seen) == 2


@pytest.mark.parametrize("is_edited", [True, False])
def test_an_adapter_that_is_edited_between_its_download_and_its_first_request_is_unknown(
    engines_start, tmp_path, monkeypatch, is_edited
):
    use_cache(tmp_path, monkeypatch)
    engines_start.now()
    running, adapter = Changes(None), Unset(lora_name="a", lora_path="someone/model", lora_int_id=1)
    assert running.of_adapter(adapter) is None
    weights = download(tmp_path, "adapter_model.safetensors")
    wait_for_a_tick(tmp_path)
    if is_edited:
        edit(weights)
    assert [running.of_adapter(adapter) is None for _ in "ab"] == [is_edited] * 2


@pytest.mark.parametrize("is_put_back", [True, False])
def test_a_models_code_that_was_edited_when_transformers_copied_it_is_not_the_hubs(
    engines_start, tmp_path, monkeypatch, is_put_back
):
    """It runs that copy from then on."""
    monkeypatch.setitem(sys.modules, "transformers.utils", Unset(HF_MODULES_CACHE=str(tmp_path / "modules")))
    code = fill(tmp_path, ["model.safetensors", "modeling.py", "__init__.py"]) / "modeling.py"
    (copies := tmp_path / "modules/transformers_modules/someone/model" / OLD).mkdir(parents=True)
    (copies / "__init__.py").touch()
    put_back = edit(code)
    shutil.copy(code, copies)
    if is_put_back:
        put_back()
    assert is_unknown(tmp_path) == is_put_back


def test_the_list_in_one_cache_serves_for_the_other(engines_start, tmp_path, monkeypatch):
    """With a `download_dir` the configuration goes to the default cache, by a call that keeps no list."""
    keep_list(fill(tmp_path / "chosen", ["config.json", "model.safetensors"], "no links"))
    use_cache(tmp_path / "default", monkeypatch)
    engines_start.now()
    fill(tmp_path / "default", ["config.json"], "no links")
    assert is_unedited(identify_in(tmp_path / "chosen"))


@pytest.mark.parametrize("name", ["hf_quant_config.json", SHARDS[1]])
def test_a_file_that_comes_back_once_the_weights_are_being_read_was_not_loaded_with_them(
    engines_start, inotify, tmp_path, name
):
    weights = download(tmp_path, SHARDS[0])
    look_at(tmp_path)
    weights.read_bytes()
    download(tmp_path, name)
    assert is_unknown(tmp_path)


def test_a_second_copy_of_a_models_configuration_may_come_late(engines_start, tmp_path, monkeypatch):
    use_cache(tmp_path / "default", monkeypatch)
    download(tmp_path / "default", "config.json")
    weights = download(tmp_path / "chosen")
    look_at(tmp_path / "chosen")
    weights.read_bytes()
    download(tmp_path / "chosen", "config.json")
    assert not is_unknown(tmp_path / "chosen")


is_open = pytest.mark.xfail(
    reason="bug-engines-share-kv-across-a-small-change-of-weights", strict=True, raises=AssertionError
)


@is_open
@pytest.mark.parametrize("edit", ["removed", "turned"])
def test_a_file_that_only_a_models_own_loader_reads_is_part_of_it(engines_start, tmp_path, edit):
    """Once it is removed, the cache is that of a host whose engine has never needed it."""
    for host in "ab":
        file = fill(tmp_path / host, ["config.json", "model.safetensors", "head/extra.pt"]) / "head/extra.pt"
        other = download(tmp_path / host, "head/extra.pt", commit=NEW)
    remove_with_its_blob(file)
    if edit == "turned":
        file.symlink_to(other.readlink())
    assert identify_in(tmp_path / "a") != identify_in(tmp_path / "b")


@is_open
def test_a_file_that_is_put_back_just_after_the_engine_missed_it_is_not_taken_for_its_download(
    engines_start, tmp_path
):
    """An engine that downloads the file makes the same events, in the same order."""
    weights = download(tmp_path)
    look_at(tmp_path)
    weights.with_name("hf_quant_config.json").exists()
    download(tmp_path, "hf_quant_config.json")
    weights.read_bytes()
    assert is_unknown(tmp_path)


@pytest.mark.parametrize(
    "change",
    [
        "the snapshot is swapped",
        "the blobs are swapped",
        pytest.param("the cache is swapped", marks=is_open),
    ],
)
def test_a_folder_that_another_host_swaps_and_puts_back_equals_none(
    engines_start, from_another_host, tmp_path, change
):
    file = download(cache := tmp_path / "cache")
    look_at(cache)
    wait_for_a_tick(tmp_path)
    UNDONE[change][1](file)()
    assert is_unknown(cache)


@pytest.mark.xfail(
    reason="bug-engines-share-kv-across-a-small-change-of-weights", strict=False, raises=AssertionError
)
def test_a_file_that_another_host_changes_and_puts_back_just_after_its_download_equals_none(
    engines_start, from_another_host, tmp_path
):
    """It passes if the thread happens to list the folder in between."""
    engines_start.now()
    look_at(tmp_path)
    link_elsewhere(download(tmp_path))()
    assert is_unknown(tmp_path)
