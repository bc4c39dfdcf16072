"""The connector's half in one of vLLM's workers. Its methods are called between steps, and never wait for the network.

Calls are made and served by an event loop on a thread of its own, so they go on while the model runs.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future
from contextlib import AsyncExitStack
from dataclasses import dataclass, field

from .. import AsyncEndpoint, Settings
from ._decode import Decode
from ._layout import Layout
from ._leases import Leases
from ._offer import PORTS_PER_RANK, Engine
from ._pools import Pool
from ._prefill import Prefill
from ._scheduler import Abort, Claim, Drop, Hold, Load, Order

# As in NixlConnector, so that several renewals in a row may be lost.
RENEWALS_PER_LEASE = 6


@dataclass
class Results:
    released: set[str] = field(default_factory=set)
    """Requests whose held blocks nobody will read again."""
    loaded: set[str] = field(default_factory=set)
    failed: set[str] = field(default_factory=set)


class Worker:
    def __init__(
        self,
        engine: Engine,
        rank: int,
        layout: Layout,
        *,
        source: Pool | None,
        destination: Pool | None,
        lease_s: float,
        settings: Settings,
        data_parallel_index: int = 0,
    ) -> None:
        """A worker that prefills has a `source`, and one that decodes a `destination`."""
        self._data_parallel_index = data_parallel_index
        self._engine, self._rank, self._layout = engine, rank, {**layout, "rank": str(rank)}
        self._source, self._destination, self._lease_s, self._settings = (
            source,
            destination,
            lease_s,
            settings,
        )
        self._leases, self._has_new_layout = Leases(lease_s), False
        self._ended_loads: deque[tuple[str, bool]] = deque()
        self._closing = asyncio.Event()
        started: Future[asyncio.AbstractEventLoop] = Future()
        self._thread = threading.Thread(
            target=lambda: asyncio.run(self._run(started)), name="lanebreak-vllm", daemon=True
        )
        self._thread.start()
        self._loop = started.result()

    def obey(self, secret: bytes, orders: Iterable[Order]) -> None:
        self._leases.secret = secret
        for order in orders:
            match order:
                case Hold(request_id, offer):
                    self._leases.announce(request_id, offer)
                case Claim(request_id, engine, offer):
                    peer = engine.address(self._rank)
                    self._loop.call_soon_threadsafe(self._decode.claim, request_id, peer, offer)
                case Load():
                    self._loop.call_soon_threadsafe(self._decode.load, order)
                case Drop(request_id):
                    self._loop.call_soon_threadsafe(self._decode.drop, request_id)
                case Abort(request_id):
                    self._loop.call_soon_threadsafe(self._decode.abort, request_id)
        if self._has_new_layout:
            self._has_new_layout = False
            self._leases.end_all()

    def amend_layout(self, name: str, fact: str) -> None:
        """It ends the offers so far, with those of the next orders, whose KV is older too."""
        self._has_new_layout |= self._layout.get(name) != fact
        self._layout[name] = fact

    def take_results(self) -> Results:
        results = Results(released=self._leases.collect())
        while self._ended_loads:
            request_id, whole = self._ended_loads.popleft()
            (results.loaded if whole else results.failed).add(request_id)
        return results

    def close(self) -> None:
        if self._thread.is_alive():
            self._loop.call_soon_threadsafe(self._closing.set)
            self._thread.join()

    async def _run(self, started: "Future[asyncio.AbstractEventLoop]") -> None:
        async with AsyncExitStack() as endpoints:
            try:
                await self._start(endpoints)
            except Exception as error:
                return started.set_exception(error)
            started.set_result(asyncio.get_running_loop())
            await self._closing.wait()

    async def _start(self, endpoints: AsyncExitStack) -> None:
        settings = self._settings.copy()
        host, _, port = (settings.get("admin") or "").rpartition(":")
        if port.isdecimal() and int(port):
            place = self._data_parallel_index * self._engine.ranks + self._rank
            settings["admin"] = f"{host}:{int(port) + PORTS_PER_RANK * place}"
        if self._source:
            handlers = Prefill(self._source, self._layout, self._leases).handlers()
            server = AsyncEndpoint(self._engine.address(self._rank), handlers, **settings)
            await endpoints.enter_async_context(server)
            settings.pop("admin", None)
        if self._destination:
            anywhere = "[::]:0" if ":" in self._engine.host else "0.0.0.0:0"
            client = await endpoints.enter_async_context(AsyncEndpoint(anywhere, fail_fast=True, **settings))
            renew_every_s = self._lease_s / RENEWALS_PER_LEASE
            self._decode = Decode(client, self._destination, self._layout, renew_every_s, self._report)

    def _report(self, request_id: str, whole: bool) -> None:
        self._ended_loads.append((request_id, whole))
