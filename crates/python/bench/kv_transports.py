"""Three ways to read scattered pages from another process, for `kv.py`.

Each is made on `memory`, an array of layers by blocks by bytes, and gives out a `card` with which others `connect`.
That returns two functions: one reads the peer's offered blocks into `blocks`, and one times a read of 1 KB.
`TCP` has options for the hosts' routes. journal/decisions/kv-for-vllm.md has what else was tried for the peers.
"""

import asyncio
import itertools
import os
import threading
import time
from concurrent.futures import Future

import numpy

SMALL_BYTES = 1_024


def page_addresses(memory, blocks):
    rows = numpy.arange(len(memory))[:, None] * memory.strides[0] + numpy.array(blocks) * memory.strides[1]
    return (memory.ctypes.data + rows.ravel()).tolist()


def timing(function):
    def timed():
        began = time.monotonic()
        function()
        return time.monotonic() - began

    return timed


class Lanebreak:
    """The connector's own server and reader, with the default settings."""

    TCP = ""

    def __init__(self, ip, _device, memory, offered):
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.run(self.start(ip, memory, offered))

    def run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    async def start(self, ip, memory, offered):
        import lanebreak
        from lanebreak.vllm import _decode, _leases, _offer, _pools, _prefill

        pool = _pools.HostPool([_pools.Layer(layer, memory.shape[2]) for layer in memory])
        leases = _leases.Leases(3_600)
        leases.secret = b"bench"
        # One offer is read again and again, so it is never released.
        handlers = _prefill.Prefill(pool, {}, leases).handlers() | {_prefill.RELEASE: lambda _: None}
        handlers["small"] = lambda _: memory[0, 0, :SMALL_BYTES]
        self.endpoint = lanebreak.AsyncEndpoint(f"{ip}:0", handlers, fail_fast=True, key=os.environ["KV_KEY"])
        self.loads, self.ids = {}, itertools.count()
        self.decode = _decode.Decode(
            self.endpoint, pool, {}, 5, lambda id, ok: self.loads.pop(id).set_result(ok)
        )
        self.card = self.endpoint.address, _offer.Offer(1, tuple(offered), 0, "").signed(leases.secret)

    def connect(self, card, blocks):
        from lanebreak.vllm._scheduler import Load

        peer, offer = card
        room = bytearray(SMALL_BYTES)

        def pull():
            request_id = next(self.ids)
            loaded = self.loads[request_id] = Future()
            self.loop.call_soon_threadsafe(self.decode.claim, request_id, peer, offer)
            self.loop.call_soon_threadsafe(self.decode.load, Load(request_id, 0, blocks))
            assert loaded.result()

        async def read_small():
            began = time.monotonic()
            await self.endpoint.call_into(peer, "small", b"", room)
            return time.monotonic() - began

        return pull, lambda: self.run(read_small())


class Nixl:
    """READ on UCX over TCP, with descriptors prepared beforehand, as vLLM's are."""

    # Twelve such windows fit in the switch's buffer.
    TCP = "congctl cubic rto_min 1ms window 70000"

    def __init__(self, _ip, device, memory, offered):
        defaults = dict(
            UCX_TLS="tcp", UCX_NET_DEVICES=device, UCX_TCP_TX_SEG_SIZE="1M", UCX_TCP_RX_SEG_SIZE="1M"
        )
        os.environ |= defaults | {"NIXL_LOG_LEVEL": "ERROR"} | os.environ
        import nixl

        threads = int(os.environ.get("NIXL_THREADS", 0 if device == "lo" else 4))
        locking = nixl.nixl_thread_sync_t.NIXL_THREAD_SYNC_RW
        self.agent = nixl.nixl_agent(
            str(os.getpid()), nixl.nixl_agent_config(num_threads=threads, sync_mode=locking)
        )
        self.memory, self.room = memory, numpy.ones(SMALL_BYTES, numpy.uint8)
        self.agent.register_memory(
            [(part.ctypes.data, part.nbytes, 0, "") for part in [memory, self.room]], "DRAM"
        )
        self.card = self.agent.get_agent_metadata(), page_addresses(memory, offered)

    def connect(self, card, blocks):
        metadata, there = card
        agent, peer = self.agent, self.agent.add_remote_agent(metadata)

        def reader(here, there, length, nap_s):
            local, remote = (
                agent.prep_xfer_dlist(name, [(start, length, 0) for start in starts], "DRAM")
                for name, starts in [("NIXL_INIT_AGENT", here), (peer, there)]
            )
            every = numpy.arange(len(here), dtype=numpy.int32)

            def read():
                handle = agent.make_prepped_xfer("READ", local, every, remote, every)
                state = agent.transfer(handle)
                while state == "PROC":
                    time.sleep(nap_s)
                    state = agent.check_xfer_state(handle)
                assert state == "DONE"
                agent.release_xfer_handle(handle)

            return read

        # Each look takes the agent's lock, so together the pulls look only twice a millisecond.
        peers = self.memory.shape[1] // (2 * len(blocks))
        pull = reader(page_addresses(self.memory, blocks), there, self.memory.shape[2], 0.000_5 * peers)
        return pull, timing(reader([self.room.ctypes.data], there[:1], SMALL_BYTES, 0))


class Mooncake:
    """The transfer engine's TCP transport, with its pool of connections."""

    TCP = "congctl cubic rto_min 1ms"

    def __init__(self, ip, device, memory, offered):
        defaults = dict(MC_FORCE_TCP="1", MC_TCP_BIND_ADDRESS=ip, MC_TCP_ENABLE_CONNECTION_POOL="1")
        # With less, a pull of 2,048 pages can be refused.
        defaults |= dict(MC_TCP_MAX_QUEUED_TRANSFERS_PER_PEER="16384", MC_TCP_ADMISSION_TIMEOUT_MS="60000")
        defaults["MC_TCP_LANES_PER_PEER"] = "16" if device == "lo" else "4"
        os.environ |= defaults | {"MC_LOG_LEVEL": "ERROR"} | os.environ
        from mooncake.engine import TransferEngine

        self.engine, self.memory, self.room = TransferEngine(), memory, numpy.ones(SMALL_BYTES, numpy.uint8)
        assert self.engine.initialize(ip, "P2PHANDSHAKE", "tcp", "") == 0
        for part in [memory, self.room]:
            assert self.engine.register_memory(part.ctypes.data, part.nbytes) == 0
        self.card = f"{ip}:{self.engine.get_rpc_port()}", page_addresses(memory, offered)

    def connect(self, card, blocks):
        peer, there = card
        here, lengths = page_addresses(self.memory, blocks), [self.memory.shape[2]] * len(there)

        def pull():
            assert self.engine.batch_transfer_sync_read(peer, here, there, lengths) == 0

        def read_small():
            assert self.engine.transfer_sync_read(peer, self.room.ctypes.data, there[0], SMALL_BYTES) == 0

        return pull, timing(read_small)


TRANSPORTS = {"lanebreak": Lanebreak, "nixl": Nixl, "mooncake": Mooncake}
