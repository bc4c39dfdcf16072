"""Stand-ins for vLLM's engines, around the real `Scheduler` and `Worker`. As a program, a prefill engine that dies."""

import json
import os
import signal
import sys
import time
from types import SimpleNamespace

import numpy
from support import eventually

from lanebreak.vllm._introductions import Introductions
from lanebreak.vllm._offer import Engine
from lanebreak.vllm._pools import HostPool, Layer, StagedPool
from lanebreak.vllm._scheduler import Scheduler
from lanebreak.vllm._worker import Worker

LAYERS, BLOCKS, PAGE_BYTES, BLOCK_TOKENS = 3, 64, 16_384, 16
LAYOUT = {"block_size": str(BLOCK_TOKENS)}
PROMPT = list(range(150))
OFFERED = [9, 3, 40, 41, 7, 63, 0, 22, 30, 11]


def request(request_id, params, prompt=PROMPT, **changes):
    fields = dict(
        request_id=request_id,
        kv_transfer_params=params,
        all_token_ids=prompt,
        num_tokens=len(prompt),
        num_prompt_tokens=len(prompt),
        num_computed_tokens=len(prompt),
        num_in_flight_tokens=0,
        lora_request=None,
        mm_features=[],
        cache_salt=None,
        prompt_embeds=None,
        prompt_is_token_ids=None,
        abort_immediately=False,
    )
    return SimpleNamespace(**fields | changes)


def random_kv(seed):
    return numpy.random.default_rng(seed).integers(0, 256, (LAYERS, BLOCKS, PAGE_BYTES), dtype=numpy.uint8)


def in_place(kv):
    return HostPool([Layer(layer, PAGE_BYTES) for layer in kv])


def staged(kv):
    return StagedPool(SlowDevice(kv))


class SlowDevice:
    """Like a GPU at its worst: a copy happens only at the end of the wait for it."""

    page_bytes = [PAGE_BYTES] * LAYERS

    def __init__(self, kv, buffers=3, before_copy=lambda: time.sleep(0.002)):
        self.kv, self.before_copy = kv, before_copy
        self.buffers = [memoryview(bytearray(kv.nbytes)) for _ in range(buffers)]

    def gather(self, layers, blocks, buffer):
        def wait():
            self.before_copy()
            self.packed(buffer, layers, blocks)[:] = self.kv[layers.start : layers.stop, list(blocks)]

        return wait

    def scatter(self, buffer, layers, blocks):
        def wait():
            self.before_copy()
            self.kv[layers.start : layers.stop, list(blocks)] = self.packed(buffer, layers, blocks)

        return wait

    def packed(self, buffer, layers, blocks):
        shape = len(layers), len(blocks), PAGE_BYTES
        return numpy.frombuffer(self.buffers[buffer], numpy.uint8, numpy.prod(shape)).reshape(shape)


class Watched:
    """A pool that calls `before_read` on the worker's loop, with the number of reads so far."""

    def __init__(self, pool, before_read):
        self.pool, self.before_read, self.page_bytes, self.reads = pool, before_read, pool.page_bytes, 0

    async def lend(self, *what):
        self.reads += 1
        self.before_read(self.reads)
        return await self.pool.lend(*what)


class FakeEngine:
    """Like vLLM, it acts on a request once every rank has reported it, and a second report is an error."""

    def __init__(
        self,
        address,
        *,
        prefills,
        seed,
        ranks=1,
        pool=in_place,
        lease_s=600,
        layout=LAYOUT,
        introductions=None,
    ):
        host, port = address.split(":")
        self.address, engine = address, Engine(host, int(port), ranks)
        self.scheduler = Scheduler(
            engine,
            "same id",
            BLOCK_TOKENS,
            introductions or Introductions({}),
            prefills=prefills,
            decodes=not prefills,
        )
        self.kv = [random_kv([seed, rank]) for rank in range(ranks)]
        self.workers = []
        for rank, kv in enumerate(self.kv):
            source, destination = (pool(kv), None) if prefills else (None, pool(kv))
            self.workers.append(
                Worker(
                    engine, rank, layout, source=source, destination=destination, lease_s=lease_s, settings={}
                )
            )
        self.reports = {}
        self.step()

    def step(self):
        orders = self.scheduler.take_orders()
        for rank, worker in enumerate(self.workers):
            worker.obey(self.scheduler.secret, orders)
            for kind, request_ids in vars(worker.take_results()).items():
                for request_id in request_ids:
                    assert rank not in self.reports.setdefault(request_id, {})
                    self.reports[request_id][rank] = kind

    def outcome(self, request_id):
        """After one more step: "released", "loaded", "failed", or None so far."""
        self.step()
        kinds = list(self.reports.get(request_id, {}).values())
        if len(kinds) < len(self.workers):
            return None
        return "failed" if "failed" in kinds else kinds[0]

    def wait(self, request_id):
        eventually(lambda: self.outcome(request_id))
        return self.outcome(request_id)

    def prefill(self, request_id="p", blocks=OFFERED, **changes):
        """The workers hear of the offer only at the next step. The parameters pass through JSON, as through a proxy."""
        finished = request(request_id, {"do_remote_decode": True}, **changes)
        return json.loads(json.dumps(self.scheduler.finished(finished, blocks, completed=True)))

    def decode(self, params, blocks, request_id="d", cached_tokens=0, **changes):
        """Returns how many tokens are being loaded."""
        waiting = request(request_id, params, **changes)
        self.scheduler.arrived(waiting)
        tokens = self.scheduler.tokens_to_load(waiting, cached_tokens)
        self.scheduler.allocated(waiting, blocks, tokens)
        self.step()
        return tokens

    def abort(self, request_id="d"):
        assert self.scheduler.finished(request(request_id, None), [], completed=False) is None
        self.step()

    def close(self):
        self.scheduler.close()
        for worker in self.workers:
            worker.close()


if __name__ == "__main__":

    def die_at_the_third(reads):
        if reads == 3:
            os.kill(os.getpid(), signal.SIGKILL)

    doomed = FakeEngine(
        sys.argv[1], prefills=True, seed=1, pool=lambda kv: Watched(in_place(kv), die_at_the_third)
    )
    print(json.dumps(doomed.prefill()), flush=True)
    sys.stdin.read()
