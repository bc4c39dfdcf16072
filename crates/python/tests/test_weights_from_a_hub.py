"""Edits by hand in a hub's cache, and the downloads that must not be taken for them.

`crates/python/engines/check_hub.py` has the real `huggingface_hub`.
"""

import hashlib
import json
import sys

import pytest
from test_vllm_connector import Unset
from test_weights import NEW, OLD, download, identify_in, turn

from lanebreak._weights import identify
from lanebreak.vllm._layout import weights_of

SHARDS = ["model-1.safetensors", "model-2.safetensors"]
INDEX = "model.safetensors.index.json"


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


UNNEEDED = ["tokenizer.json", "original/params.json", "original/consolidated.00.pth", "convert.py"]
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


def test_vllm_is_known_by_mistrals_files_where_a_model_has_both_kinds(engines_start, tmp_path):
    def seen_on(host):
        loading = Unset(load_format="auto", download_dir=str(tmp_path / host))
        config = Unset(load_config=loading, kv_transfer_config=Unset(kv_connector_extra_config={}))
        return weights_of(Unset(model="someone/model", revision=OLD), config)

    fill(tmp_path / "a", needed := ["params.json", "consolidated.safetensors"])
    fill(tmp_path / "b", [*needed, "config.json", INDEX, *SHARDS])
    assert seen_on("a") == seen_on("b")


def test_a_model_is_the_same_whether_or_not_its_weights_have_a_cache_of_their_own(
    engines_start, tmp_path, monkeypatch
):
    fill(tmp_path / "a", ["config.json", "model.safetensors"])
    together = identify_in(tmp_path / "a")
    use_cache(tmp_path / "default", monkeypatch)
    fill(tmp_path / "default", ["config.json", "pytorch_model.bin"])
    fill(tmp_path / "b", ["model.safetensors"])
    assert identify_in(tmp_path / "b") == together
