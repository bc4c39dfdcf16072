"""Stock vLLM servers on CPU, joined by LanebreakConnector, against one engine alone.

`scripts/check-vllm` installs what this needs, and runs it in a network namespace of its own. This program is the
proxy. The model is a small Llama of seeded random weights, and sampling is greedy, so right KV means equal tokens.
"""

import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path

import lanebreak

LAYERS, HIDDEN, WORDS, PROMPT_TOKENS, NEW_TOKENS = 4, 256, 1_000, 2_000, 16
KV_BYTES = PROMPT_TOKENS * LAYERS * 2 * HIDDEN * 4
FOLDER = Path(tempfile.mkdtemp(prefix="check-vllm-"))
PORTS, SEEDS = itertools.count(8000, 100), itertools.count()
HOSTILE = {
    "remote_host": ["", "\0", "a" * 254, "a" * 100_000, "[::", "é", "255.255.255.255", None, [1]],
    "remote_port": ["9" * 4_300, 2**63 - 1, 65_530, 0, -1, 1e300, {}],
    "remote_block_ids": [[], [[]], [[0] * 100_000], [[2**63 - 1]], [[[1]]], "ab"],
    "remote_num_tokens": [0, 1, 199, 2**63 - 1, "x"],
    "remote_request_id": ["1..", "9" * 5_000, 1],
    "tp_size": [1, "9" * 4_300],
}
running = ExitStack()


def make_model(seed=0, name="model"):
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM, logging

    logging.disable_progress_bar()
    torch.manual_seed(seed)
    # Wide weights make attention sharp, so that every token depends on the KV.
    config = LlamaConfig(
        vocab_size=WORDS,
        hidden_size=HIDDEN,
        intermediate_size=2 * HIDDEN,
        num_hidden_layers=LAYERS,
        num_attention_heads=4,
        max_position_embeddings=4_096,
        initializer_range=0.1,
    )
    LlamaForCausalLM(config).save_pretrained(FOLDER / name)


def make_adapter(seed):
    """Returns the options that serve it as `tuned`."""
    import torch
    from safetensors.torch import save_file

    torch.manual_seed(seed)
    (folder := FOLDER / "adapter").mkdir(exist_ok=True)
    shapes, layer = {"A": (8, HIDDEN), "B": (HIDDEN, 8)}, "base_model.model.model.layers.0.self_attn.v_proj"
    tensors = {f"{layer}.lora_{half}.weight": torch.randn(shape) / 4 for half, shape in shapes.items()}
    save_file(tensors, folder / "adapter_model.safetensors")
    config = {"r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return "--enable-lora", "--lora-modules", f"tuned={folder}"


class Engine:
    model = None
    """The adapter that it is asked for."""

    def __init__(self, role=None, *options, ranks=1, connector="lanebreak.vllm:LanebreakConnector", **extra):
        self.port = next(PORTS)
        self.log = FOLDER / f"{self.port}.log"
        self.command = [
            *(
                sys.executable,
                "-m",
                "vllm.entrypoints.openai.api_server",
                "--model",
                FOLDER / "model",
                "--port",
                self.port,
            ),
            *"--host 127.0.0.1 --skip-tokenizer-init --enforce-eager --dtype float32".split(),
            *("--tensor-parallel-size", ranks, *options),
        ]
        if role:
            module, name = connector.split(":")
            # A restarted engine has the same id.
            transfer = dict(kv_connector=name, kv_connector_module_path=module, kv_role=role, engine_id=role)
            transfer["kv_connector_extra_config"] = extra
            self.command += ["--kv-transfer-config", json.dumps(transfer)]
        self.environment = os.environ | {"VLLM_NIXL_SIDE_CHANNEL_PORT": str(self.port + 50)}
        self.start()

    def start(self):
        with self.log.open("a") as log:
            command = list(map(str, self.command))
            self.process = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log, start_new_session=True
            )
        running.callback(self.kill)

    def kill(self):
        with suppress(ProcessLookupError):
            if self.process.returncode is None:
                os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def wait_until_ready(self):
        def is_ready():
            assert self.process.poll() is None, f"an engine did not start: see {self.log}"
            with suppress(OSError):
                return self.ask("health") == ""

        wait_until(is_ready, 900)

    def ask(self, path, body=None):
        data, headers = body and json.dumps(body).encode(), {"Content-Type": "application/json"}
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}/{path}", data, headers)
        with urllib.request.urlopen(request, timeout=120) as response:
            return response.read().decode()

    def complete(self, prompt, tokens, params):
        body = dict(prompt=prompt, max_tokens=tokens, temperature=0, ignore_eos=True, return_token_ids=True)
        return json.loads(
            self.ask("v1/completions", body | {"kv_transfer_params": params, "model": self.model})
        )

    def tokens(self, prompt, params=None):
        return self.complete(prompt, NEW_TOKENS, params)["choices"][0]["token_ids"]

    def prefill(self, prompt):
        """With the parameters that vLLM's example proxy for NixlConnector sends."""
        unknown = dict.fromkeys(["remote_engine_id", "remote_block_ids", "remote_host", "remote_port"])
        params = {"do_remote_decode": True, "do_remote_prefill": False, **unknown}
        return self.complete(prompt, 1, params)["kv_transfer_params"]

    def metric(self, name):
        return float(re.search(rf"^vllm:{name}\S* (\S+)$", self.ask("metrics"), re.MULTILINE)[1])

    def failures(self):
        return re.findall(r"(?:did not load from \S+|Recomputing \S+) (.*)", self.log.read_text())

    def wait_until_it_holds_no_blocks(self):
        """Sooner than a lease would expire. The gauge moves when a request ends."""
        wait_until(lambda: self.tokens([1, 2, 3]) and self.metric("kv_cache_usage_perc") == 0, 15)


def wait_until(happened, limit_s):
    deadline = time.monotonic() + limit_s
    while not happened():
        assert time.monotonic() < deadline, f"it did not happen in {limit_s} s"
        time.sleep(0.02)


def ready(*engines):
    for engine in engines:
        engine.wait_until_ready()
    return engines


def new_prompt(tokens=PROMPT_TOKENS):
    return random.Random(next(SEEDS)).choices(range(WORDS), k=tokens)


def loopback_bytes():
    return int(re.search(r"lo:\s*(\d+)", Path("/proc/net/dev").read_text())[1])


@contextmanager
def slow_loopback():
    """At 100 Mbit/s a prompt's KV takes over a second."""
    subprocess.run("tc qdisc add dev lo root tbf rate 100mbit burst 256kb limit 8mb".split(), check=True)
    yield
    subprocess.run("tc qdisc del dev lo root".split(), check=True)


def check_same_tokens(alone, prefill, decode):
    """Several at once, with last blocks that are full, partly full, and all there is."""
    prompts = [new_prompt(tokens) for tokens in [PROMPT_TOKENS, PROMPT_TOKENS, 2_048, 1_025, 5]]
    failures, loaded, sent = (
        decode.failures(),
        decode.metric("external_prefix_cache_hits_total"),
        loopback_bytes(),
    )
    with ThreadPoolExecutor() as threads:
        outputs = list(threads.map(lambda prompt: decode.tokens(prompt, prefill.prefill(prompt)), prompts))
    assert loopback_bytes() - sent > 3 * KV_BYTES and decode.failures() == failures
    assert outputs == [alone.tokens(prompt) for prompt in prompts]
    wait_until(
        lambda: decode.metric("external_prefix_cache_hits_total") - loaded == sum(map(len, prompts)), 15
    )
    prefill.wait_until_it_holds_no_blocks()


def tokens():
    alone, prefill, decode, spoiler = ready(
        Engine(),
        Engine("kv_producer"),
        Engine("kv_consumer"),
        Engine("kv_consumer", connector="spoiler:LanebreakSpoiler"),
    )
    check_same_tokens(alone, prefill, decode)
    yield "five prompts give the same tokens as one engine alone, and the prefill engine frees their blocks"

    first = new_prompt()
    second = first[:1_500] + new_prompt(500)
    assert decode.tokens(first, prefill.prefill(first)) == alone.tokens(first)
    params, sent = prefill.prefill(second), loopback_bytes()
    assert decode.tokens(second, params) == alone.tokens(second)
    assert KV_BYTES / 4 < loopback_bytes() - sent < KV_BYTES / 2 and not decode.failures()
    yield "of a prompt whose start the decoder has cached, only the rest is read"

    for prompt in [new_prompt() for _ in range(3)]:
        assert spoiler.tokens(prompt, prefill.prefill(prompt)) != alone.tokens(prompt)
    assert not spoiler.failures()
    yield "with the received KV spoiled, the tokens differ"

    prompt = new_prompt()
    assert decode.tokens(prompt, prefill.prefill(new_prompt())) == alone.tokens(prompt)
    assert decode.failures() == ["its blocks were offered for another prompt, or other weights"]
    yield "given another prompt's parameters, the decoder recomputes"

    prompt = new_prompt()
    body = dict(prompt=prompt, kv_transfer_params=prefill.prefill(prompt))
    with slow_loopback(), closing(HTTPConnection("127.0.0.1", decode.port)) as client:
        sent = loopback_bytes()
        client.request("POST", "/v1/completions", json.dumps(body), {"Content-Type": "application/json"})
        wait_until(lambda: loopback_bytes() - sent > KV_BYTES / 8, 30)
        client.close()
        wait_until(lambda: decode.failures()[1:] == ["the request was aborted"], 30)
    prefill.wait_until_it_holds_no_blocks()
    decode.wait_until_it_holds_no_blocks()
    assert decode.tokens(prompt, prefill.prefill(prompt)) == alone.tokens(prompt)
    yield "when a client hangs up in mid-transfer, both engines free the blocks and go on"


def deaths():
    alone, prefill, decode = ready(Engine(), Engine("kv_producer"), Engine("kv_consumer"))
    stranded, prompt = new_prompt(), new_prompt()
    stale, params = prefill.prefill(stranded), prefill.prefill(prompt)
    with slow_loopback(), ThreadPoolExecutor() as threads:
        sent = loopback_bytes()
        output = threads.submit(decode.tokens, prompt, params)
        wait_until(lambda: loopback_bytes() - sent > KV_BYTES / 4, 30)
        prefill.kill()
        killed = time.monotonic()
        output, took_s, share = (
            output.result(),
            time.monotonic() - killed,
            (loopback_bytes() - sent) / KV_BYTES,
        )
    assert output == alone.tokens(prompt) and share < 1 and len(decode.failures()) == 1
    yield f"with the prefill engine killed after {share:.0%} of the KV, the right tokens came {took_s:.1f} s later"

    prefill.start()
    prefill.wait_until_ready()
    assert prefill.prefill(other := new_prompt())["remote_block_ids"] == stale["remote_block_ids"]
    assert decode.tokens(stranded, stale) == alone.tokens(stranded) != alone.tokens(other)
    assert "it has restarted" in decode.failures()[-1]
    yield "restarted, with the same blocks offered for another prompt, it refuses an old offer; the tokens are right"

    prompt = new_prompt()
    assert (
        decode.tokens(prompt, prefill.prefill(prompt)) == alone.tokens(prompt) and len(decode.failures()) == 2
    )
    yield "and it serves the same decoder again"


def ranks():
    alone, prefill, decode = ready(*(Engine(role, ranks=2) for role in [None, "kv_producer", "kv_consumer"]))
    check_same_tokens(alone, prefill, decode)
    yield "with two tensor-parallel ranks on each side, the tokens are the same"

    for name, values in HOSTILE.items():
        for value in values:
            prompt = new_prompt(200)
            assert decode.tokens(prompt, prefill.prefill(prompt) | {name: value}) == alone.tokens(prompt), (
                name
            )
    decode.wait_until_it_holds_no_blocks()
    yield f"with {sum(map(len, HOSTILE.values()))} hostile parameters in turn, the tokens are the same"


def refusals():
    pipelined = Engine("kv_producer", "--pipeline-parallel-size", 2)
    prefill, decode = ready(Engine("kv_producer"), Engine("kv_consumer", "--block-size", 32))
    prompt = new_prompt()
    output = decode.tokens(prompt, prefill.prefill(prompt))
    assert output == prefill.tokens(prompt) and "block_size is 128 there and 32 here" in decode.failures()[0]
    yield "engines with different block sizes say so, and the tokens are right"

    assert (
        pipelined.process.wait(900)
        and "does not support pipeline_parallel_size=2" in pipelined.log.read_text()
    )
    yield "pipeline parallelism is refused at start, by name"


def settings():
    keyless = Engine("kv_consumer", lanebreak={"without_keys": True})
    rope = {"rope_parameters": {"rope_type": "default", "rope_theta": 500}}
    prefill, rotated, tuned = ready(
        Engine("kv_producer"),
        Engine("kv_consumer", "--hf-overrides", json.dumps(rope)),
        Engine("kv_consumer", "--max-num-seqs", 7, "--seed", 5, "--served-model-name", "another"),
    )
    prompt = new_prompt()
    output = rotated.tokens(prompt, prefill.prefill(prompt))
    assert output != prefill.tokens(prompt) and "rope_parameters" in rotated.failures()[0]
    yield "engines with different rotary embeddings say so, and the decoder recomputes"

    check_same_tokens(prefill, prefill, tuned)
    yield "engines whose other settings differ share their KV"

    assert keyless.process.wait(900) and "does not support without_keys" in keyless.log.read_text()
    yield "without_keys is refused at start, by name"


def weights():
    options = make_adapter(seed=0)
    prefill, decode = ready(Engine("kv_producer", *options), Engine("kv_consumer", *options))
    prefill.model = decode.model = "tuned"
    check_same_tokens(prefill, prefill, decode)
    yield "engines with the same adapter share its KV"

    decode.kill()
    make_adapter(seed=1)
    alone, decode = ready(Engine(None, *options), Engine("kv_consumer", *options))
    alone.model = decode.model = "tuned"
    prompt = new_prompt()
    assert decode.tokens(prompt, prefill.prefill(prompt)) == alone.tokens(prompt) != prefill.tokens(prompt)
    yield "a decoder whose adapter was trained again at the same path gives that one's tokens"

    alone.model = prefill.model = decode.model = None
    make_model(seed=1)
    for engine in [alone, decode]:
        engine.ask("collective_rpc", {"method": "reload_weights"})
    prompt = new_prompt()
    assert decode.tokens(prompt, prefill.prefill(prompt)) == alone.tokens(prompt) != prefill.tokens(prompt)
    yield "so does one that has reloaded its own weights"


def copy_model(name, change=None):
    """Returns the options that serve the copy. `change` may alter its tensors."""
    from safetensors.torch import load_file, save_file

    shutil.copytree(FOLDER / "model", FOLDER / name, dirs_exist_ok=True)
    if change:
        change(tensors := load_file(FOLDER / "model/model.safetensors"))
        save_file(tensors, FOLDER / name / "model.safetensors", {"format": "pt"})
    return "--model", FOLDER / name


def check_shares_nothing(prefill, decode):
    prompt, failures = new_prompt(), len(decode.failures())
    output = decode.tokens(prompt, prefill.prefill(prompt))
    assert "the identity of the weights" in decode.failures()[failures]
    decode.ask("reset_prefix_cache", {"": ""})
    assert output == decode.tokens(prompt)


def identity():
    import torch
    from safetensors.torch import load_file

    options = copy_model("pickled")
    torch.save(load_file(safe := FOLDER / "pickled/model.safetensors"), safe.with_name("pytorch_model.bin"))
    safe.unlink()
    prefill, decode = ready(Engine("kv_producer", *copy_model("served")), Engine("kv_consumer", *options))
    check_same_tokens(prefill, prefill, decode)
    yield "engines with equal weights share, though their paths and their files' formats differ"

    def change_one(tensors):
        tensors["model.layers.0.self_attn.k_proj.weight"][-1, -1] += 1

    decode.kill()
    (decode,) = ready(Engine("kv_consumer", *copy_model("served", change_one)))
    check_shares_nothing(prefill, decode)
    yield "engines that loaded one path before and after one weight changed share nothing"

    prefill.kill(), decode.kill()
    prefill, decode = ready(
        Engine("kv_producer", ranks=2), Engine("kv_consumer", *copy_model("served", change_one), ranks=2)
    )
    check_shares_nothing(prefill, decode)
    yield "nor do engines of two ranks that differ only in the second rank's share"


def beside():
    """The model's own loader reads more weights from a `.npy` file."""
    import numpy

    options = *copy_model("beside"), "--worker-extension-cls", "beside.Extension"
    numpy.save(FOLDER / "beside/gain.npy", numpy.ones(HIDDEN, "f4"))
    prefill, decode = ready(Engine("kv_producer", *options), Engine("kv_consumer", *options))
    check_same_tokens(prefill, prefill, decode)
    decode.kill()
    numpy.save(FOLDER / "beside/gain.npy", numpy.full(HIDDEN, 2, "f4"))
    (decode,) = ready(Engine("kv_consumer", *options))
    check_shares_nothing(prefill, decode)
    assert decode.tokens(prompt := new_prompt()) != prefill.tokens(prompt)
    yield "engines share only while a .npy file that the model loads is the same"


def trained():
    (prefill,) = ready(Engine("kv_producer"))
    for order in [FOLDER / "load", FOLDER / "step"]:
        os.environ["TRAINERS_ORDER"] = str(order)
        (decode,) = ready(Engine("kv_consumer", "--worker-extension-cls", "trainer.Extension"))
        check_same_tokens(prefill, prefill, decode)
        order.touch()
        wait_until(lambda order=order: not order.exists(), 15)
        check_shares_nothing(prefill, decode)
        assert decode.tokens(prompt := new_prompt()) != prefill.tokens(prompt)
        decode.kill()
        yield f"a decoder shares nothing after a trainer's {order.name} in its process"


def mounts():
    make_model(seed=2, name="other")
    (alone,) = ready(Engine())
    # With this option, vLLM imports its connector only after it has loaded the model.
    late, mounter = "--disable-hybrid-kv-cache-manager", "mounter:LanebreakMounter"
    (decode,) = ready(Engine("kv_consumer", late, connector=mounter, over_it=str(FOLDER / "other")))
    running.callback(subprocess.run, ["umount", "--lazy", FOLDER / "model"])
    (prefill,) = ready(Engine("kv_producer", late))
    prompt = new_prompt()
    assert decode.tokens(prompt, prefill.prefill(prompt)) == alone.tokens(prompt) != prefill.tokens(prompt)
    yield "a decoder whose folder was mounted over after the loading gives the tokens of what it loaded"


def unknown():
    dummy = "--load-format", "dummy"
    engines = [
        Engine(role, *dummy, **tag)
        for tag in [{}, {"weights_tag": "a"}]
        for role in ["kv_producer", "kv_consumer"]
    ]
    prefill, decode, tagged_prefill, tagged_decode = ready(*engines)
    check_shares_nothing(prefill, decode)
    assert "weights_tag" in decode.log.read_text()
    check_same_tokens(tagged_prefill, tagged_prefill, tagged_decode)
    yield "engines with placeholders for weights share only by a tag"


def prepare():
    os.environ |= {
        "HF_HUB_OFFLINE": "1",
        "VLLM_NO_USAGE_STATS": "1",
        "VLLM_SERVER_DEV_MODE": "1",
        "VLLM_TARGET_DEVICE": "cpu",
        "VLLM_HOST_IP": "127.0.0.1",
        "GLOO_SOCKET_IFNAME": "lo",
        "VLLM_CPU_KVCACHE_SPACE": "1",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "OMP_NUM_THREADS": "1",
        "LD_PRELOAD": f"{sys.prefix}/lib/libiomp5.so",
        "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path]),
        "VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1",
        "LANEBREAK_KEY_FILE": str(FOLDER / "key"),
    }
    (FOLDER / "key").write_text(lanebreak.generate_key())
    print(f"The engines' logs are in {FOLDER}", flush=True)
    make_model()


def main():
    checks = {
        check.__name__: check
        for check in [
            tokens,
            deaths,
            ranks,
            refusals,
            settings,
            weights,
            identity,
            beside,
            trained,
            mounts,
            unknown,
        ]
    }
    prepare()
    for name in sys.argv[1:] or checks:
        with running:
            for shown in checks[name]():
                print(f"ok: {shown}", flush=True)


if __name__ == "__main__":
    main()
