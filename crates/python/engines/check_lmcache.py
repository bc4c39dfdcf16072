"""Stock vLLM engines on CPU, each with an LMCache server of its own, on one `lanebreak cache`.

`scripts/check-vllm-lmcache` runs it. Give it the name of another connector, as MODULE:CLASS, to see what that does.
"""

import json
import subprocess
import sys
from pathlib import Path

from check_vllm import (
    FOLDER,
    PORTS,
    Engine,
    copy_model,
    make_adapter,
    make_model,
    new_prompt,
    prepare,
    ready,
    running,
    wait_until,
)

import lanebreak

CACHE = "127.0.0.1:7400"
CONNECTOR = "lanebreak.vllm:LanebreakLMCacheConnector"


def start(name, *command):
    with open(log := FOLDER / f"{name}.log", "w") as output:
        process = running.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
    running.callback(process.kill)
    return log


def engine(connector, *options, ranks=1, after=None):
    """`after` names a connector to list before this one, under `MultiConnector`."""
    port = next(PORTS)
    adapter = {"type": "native_plugin", "module_path": "lanebreak.lmcache", "class_name": "Connector"}
    log = start(
        f"lmcache-{port}",
        *(Path(sys.executable).with_name("lmcache"), "server", "--l2-adapter"),
        json.dumps(adapter | {"adapter_params": {"servers": [CACHE], "timeout": 2}}),
        *f"--host 127.0.0.1 --port {port} --http-port {port + 1} --l1-size-gb 0.25".split(),
        *"--eviction-policy LRU --supported-transfer-mode auto".split(),
    )
    wait_until(lambda: "Uvicorn running" in log.read_text(), 300)
    extra = {"lmcache.mp.host": "tcp://127.0.0.1", "lmcache.mp.port": port}
    if after:
        module, name = connector.split(":")
        ours = {"kv_connector": name, "kv_connector_module_path": module, "kv_connector_extra_config": extra}
        listed = [{"kv_connector": after, "kv_buffer_device": "cpu"}, ours]
        extra = {"connectors": [each | {"kv_role": "kv_both"} for each in listed]}
        connector = "vllm.distributed.kv_transfer.kv_connector.v1.multi_connector:MultiConnector"
    return Engine("kv_both", *options, ranks=ranks, connector=connector, **extra)


def main(connector=CONNECTOR):
    prepare()
    start("cache", sys.executable, "-m", "lanebreak", "cache", "--listen", CACHE, "--memory", "1GiB")
    rope = ["--hf-overrides", json.dumps({"rope_parameters": {"rope_type": "default", "rope_theta": 500}})]
    first, alike, rotated, alone = ready(
        engine(connector),
        engine(connector, "--seed", 5, *copy_model("copy")),
        engine(connector, *rope),
        Engine(None, *rope),
    )
    prompt = new_prompt()
    output = first.tokens(prompt)
    with lanebreak.Cache([CACHE], timeout=2) as cache:
        wait_until(lambda: first.tokens([1]) and cache.stats()[CACHE]["keys"] == len(prompt) // 256, 60)

    assert rotated.tokens(prompt) == alone.tokens(prompt) != output, "it gave wrong tokens"
    assert rotated.metric("external_prefix_cache_hits_total") == 0
    print("ok: an engine with other rotary embeddings loads nothing, and its tokens are right")
    assert alike.tokens(prompt) == output and alike.metric("external_prefix_cache_hits_total") > 0
    print(
        "ok: one that differs only in its seed and its model's path loads the prompt, and its tokens are the same"
    )

    for name in ["max_offload_tokens", "skip_load", "hint.engine_computed_tokens", "tag.a"]:
        for value in ["512", 512.5, -1, [1], {"a": None}]:
            assert alike.tokens(new_prompt(600), {f"lmcache.{name}": value})
    print("ok: a request's parameters for LMCache may be of any type")

    for finished in [alike, rotated, alone]:
        finished.kill()
    (alike,) = ready(engine(connector, after="NixlConnector"))
    assert alike.tokens(prompt) == output and alike.metric("external_prefix_cache_hits_total") > 0
    print("ok: so does one that lists the connector after NIXL's, under MultiConnector")

    alike.kill()
    make_model(seed=1)
    retrained, alone = ready(engine(connector), Engine())
    assert retrained.tokens(prompt) == alone.tokens(prompt) != output, "it gave the old weights' tokens"
    print("ok: one with new weights at the same path gives their tokens")

    first.ask("collective_rpc", {"method": "reload_weights"})
    first.ask("reset_prefix_cache", {"": ""})
    assert first.tokens(prompt) == alone.tokens(prompt), "it gave the old weights' tokens"
    print("ok: so does one that reloads them and has only its own cache reset")

    for finished in [first, retrained, alone]:
        finished.kill()
    options = make_adapter(seed=0)
    first, alike = ready(engine(connector, *options), engine(connector, *options))
    first.model = alike.model = "tuned"
    with lanebreak.Cache([CACHE], timeout=2) as cache:
        keys, output = cache.stats()[CACHE]["keys"] + len(prompt) // 256, first.tokens(prompt)
        wait_until(lambda: first.tokens([1]) and cache.stats()[CACHE]["keys"] >= keys, 60)
    assert alike.tokens(prompt) == output and alike.metric("external_prefix_cache_hits_total") > 0
    print("ok: engines with the same adapter share its KV")

    loaded = alike.metric("external_prefix_cache_hits_total")
    alike.ask("reset_prefix_cache?reset_external=true", {"": ""})
    assert alike.tokens(prompt) == output and alike.metric("external_prefix_cache_hits_total") == loaded
    print("ok: one whose caches have all been reset loads nothing")

    def change_one(tensors):
        tensors["model.layers.0.self_attn.k_proj.weight"][-1, -1] += 1

    for finished in [first, alike]:
        finished.kill()
    changed = copy_model("copy", change_one)
    first, alike, other = ready(*(engine(connector, *options, ranks=2) for options in [(), (), changed]))
    with lanebreak.Cache([CACHE], timeout=2) as cache:
        keys, output = cache.stats()[CACHE]["keys"] + 2 * (len(prompt) // 256), first.tokens(prompt)
        wait_until(lambda: first.tokens([1]) and cache.stats()[CACHE]["keys"] >= keys, 60)
    assert alike.tokens(prompt) == output and alike.metric("external_prefix_cache_hits_total") > 0
    assert other.tokens(prompt) and other.metric("external_prefix_cache_hits_total") == 0
    print("ok: engines of two ranks share, unless they differ in one weight of the second rank's")


if __name__ == "__main__":
    with running:
        main(*sys.argv[1:])
