"""Stand-ins for vLLM's engines, around the connector's own `Scheduler` and `Worker`s. The folder `offers` is their proxy."""

import itertools
import json
import os
import random
import time
from pathlib import Path
from types import SimpleNamespace

import numpy
from record import Entry, check, content, digest, now

from lanebreak.vllm._introductions import Introductions
from lanebreak.vllm._offer import Engine
from lanebreak.vllm._pools import HostPool, Layer
from lanebreak.vllm._scheduler import Scheduler
from lanebreak.vllm._worker import Worker
from nodes import is_over, listening

RANKS, LAYERS, BLOCKS, PAGE_BYTES, BLOCK_TOKENS = 2, 4, 256, 16_384, 16
LEASE_SECONDS, STEP_SECONDS, MOST_WAITING = 2, 0.003, 4
FREE = 0xEE


def request(request_id, params, prompt, tokens, adapter):
    return SimpleNamespace(
        request_id=request_id,
        kv_transfer_params=params,
        all_token_ids=list(range(prompt, prompt + tokens)),
        num_tokens=tokens,
        num_prompt_tokens=tokens,
        num_computed_tokens=tokens,
        num_in_flight_tokens=0,
        mm_features=[],
        cache_salt=None,
        lora_request=SimpleNamespace(lora_name="support", lora_path=adapter),
        prompt_embeds=None,
        prompt_is_token_ids=None,
        abort_immediately=False,
    )


class StandIn:
    def __init__(self, host, prefills):
        engine = Engine(host, 5600, RANKS)
        self.kv, self.free, self.reports = (
            numpy.full((RANKS, LAYERS, BLOCKS, PAGE_BYTES), FREE, numpy.uint8),
            list(range(BLOCKS)),
            {},
        )
        self.scheduler = Scheduler(
            engine, "same id", BLOCK_TOKENS, Introductions({}), prefills=prefills, decodes=not prefills
        )
        self.workers = []
        for rank, layers in enumerate(self.kv):
            pool = HostPool([Layer(layer, PAGE_BYTES) for layer in layers])
            pools = dict(source=pool, destination=None) if prefills else dict(source=None, destination=pool)
            self.workers.append(Worker(engine, rank, {}, lease_s=LEASE_SECONDS, settings={}, **pools))

    def step(self):
        """Gives each request that every rank has now reported, and whether any said that it failed."""
        time.sleep(STEP_SECONDS)
        orders = self.scheduler.take_orders()
        for worker in self.workers:
            worker.obey(self.scheduler.secret, orders)
            for kind, request_ids in vars(worker.take_results()).items():
                for request_id in request_ids:
                    self.reports.setdefault(request_id, []).append(kind)
        return [
            (it, "failed" in self.reports.pop(it))
            for it, kinds in list(self.reports.items())
            if len(kinds) == RANKS
        ]

    def take(self, count):
        """The blocks that were freed last, so that they are reused as soon as can be."""
        return [self.free.pop() for _ in range(count)]

    def give_back(self, blocks):
        self.kv[:, :, blocks] = FREE
        self.free += blocks

    def digest(self, blocks):
        return digest(self.kv[:, :, blocks].tobytes())


def prefill(seed, ip):
    """Each run has the same request ids, and offers the same blocks first."""
    engine, rng, held, numbers = (
        StandIn(ip, prefills=True),
        random.Random(f"{seed} {os.getpid()}"),
        {},
        itertools.count(),
    )
    listening()
    while True:
        for request_id, _ in engine.step():
            entry, blocks = held.pop(request_id)
            engine.give_back(blocks)
            entry.end()
        if len(engine.free) >= 16 and len(os.listdir("offers")) < 2 and not is_over():
            request_id, blocks, prompt = (
                f"p{next(numbers)}",
                engine.take(rng.randint(2, 16)),
                rng.getrandbits(40),
            )
            shape = RANKS, LAYERS, len(blocks), PAGE_BYTES
            engine.kv[:, :, blocks] = numpy.frombuffer(
                content(str(prompt), int(numpy.prod(shape))), numpy.uint8
            ).reshape(shape)
            facts = dict(prompt=prompt, tokens=len(blocks) * BLOCK_TOKENS, adapter="/adapters/v1")
            params = engine.scheduler.finished(
                request(request_id, {"do_remote_decode": True}, **facts), blocks, completed=True
            )
            held[request_id] = (entry := Entry("offer", digest=engine.digest(blocks))), blocks
            Path("offer").write_text(json.dumps([entry.id, params, facts]))
            os.rename("offer", f"offers/{entry.id}")


def tamper(rng, ways, params, facts):
    """Changes what a client could, and says what."""
    what = rng.choice([None] * 15 + ways)
    if what in ("prompt", "adapter"):
        facts[what] = {"prompt": facts["prompt"] + 1, "adapter": "/adapters/v2"}[what]
    elif what == "blocks":
        params["remote_block_ids"][0].reverse()
    elif what == "port":
        params["remote_port"] = "9" * 4300
    return what


def next_offer():
    for name in os.listdir("offers"):
        try:
            os.rename(f"offers/{name}", mine := f"taken-{os.getpid()}")
        except FileNotFoundError:
            continue
        return json.loads(Path(mine).read_text())


def decode(seed, tampers):
    """Some requests wait for blocks for longer than a lease, and some are aborted as they load."""
    engine, rng, waiting, loading, rested = (
        StandIn("localhost", prefills=False),
        random.Random(seed),
        [],
        {},
        [],
    )
    for number in itertools.count():
        if is_over() and not (waiting or loading):
            return
        for request_id, failed in engine.step():
            entry, blocks = loading.pop(request_id)
            entry.end(ok=not failed, digest=engine.digest(blocks))
            engine.kv[:, :, blocks] = FREE
            rested.append((now() + 0.2, entry, blocks))
        while rested and rested[0][0] < now():
            _, entry, blocks = rested.pop(0)
            check(
                "blocks",
                f"bytes that changed after load {entry.id}",
                0,
                int((engine.kv[:, :, blocks] != FREE).sum()),
            )
            engine.give_back(blocks)
        if (
            len(waiting) + len(loading) < MOST_WAITING
            and rng.random() < 0.1
            and not is_over()
            and (offer := next_offer())
        ):
            offer_id, params, facts = offer
            tampered = tamper(rng, tampers, params, facts)
            entry = Entry("load", offer=offer_id, needs=["prefill"], tampered=tampered)
            engine.scheduler.arrived(arrived := request(f"d{number}", params, **facts))
            waiting.append((now() + rng.choice([0] * 15 + [0.3, 1.5 * LEASE_SECONDS]), entry, arrived))
        for ready in [it for it in waiting if it[0] < now()][: len(engine.free) // 16]:
            waiting.remove(ready)
            _, entry, arrived = ready
            tokens, blocks = (
                engine.scheduler.tokens_to_load(arrived, 0),
                engine.take(arrived.num_tokens // BLOCK_TOKENS),
            )
            engine.scheduler.allocated(arrived, blocks, tokens)
            if not tokens:
                entry.end(ok=False)
                engine.give_back(blocks)
                continue
            loading[arrived.request_id] = entry, blocks
            entry.add(started=now(), aborted=(aborts := rng.random() < 0.1))
            if aborts:
                engine.scheduler.finished(arrived, blocks, completed=False)
