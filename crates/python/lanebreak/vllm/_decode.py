"""A decode worker's claims on prefill engines' offers, and its reads. It all runs on one event loop.

A load is reported once, and only when every read that it began has ended. A call that has ended never touches its
buffers again, so a late response cannot reach blocks that vLLM has given to another request. A load succeeds only if
every read was whole. Each call ends within two seconds and is tried a bounded number of times, so every load ends.
"""

import asyncio
import json
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from weakref import WeakValueDictionary

from .. import AsyncEndpoint, CallError, errors
from ._layout import Layout
from ._leases import Refused
from ._offer import Offer
from ._pools import READS_IN_FLIGHT, Pool, plan_reads, size
from ._prefill import OPEN, READ, READ_REQUEST, RELEASE
from ._scheduler import Load, log

# A peer that has just died holds its reads' places for two seconds, so it may not have them all.
READS_TO_A_PEER = READS_IN_FLIGHT // 2
# Every method may be repeated. A silent peer is suspect after one try, and the others fail at once.
TRIES = 3
_UNSERVED = (errors.Expired, errors.Interrupted, errors.TimedOut)
_PASSING = (
    errors.Overloaded,
    errors.Expired,
    errors.ResponseRefused,
    errors.Interrupted,
    errors.OutcomeUnknown,
)


@dataclass
class _Host:
    """What all claims on one peer share."""

    window: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(READS_TO_A_PEER))
    calls_served: int = 0


@dataclass
class _Claim:
    peer: str
    host: _Host
    offer: Offer
    load: "asyncio.Future[Load | None]" = field(default_factory=asyncio.Future)
    failure: str | None = None
    """Once there is one, no read begins."""
    _failed: "asyncio.Future[bool]" = field(default_factory=asyncio.Future)

    def fail(self, why: str) -> None:
        if not self.failure:
            self.failure = why
            self._failed.set_result(True)

    @asynccontextmanager
    async def place_in(self, window: asyncio.Semaphore) -> AsyncIterator[None]:
        """A claim that fails reads no more, so it stops waiting, and passes its place on when that comes."""
        place: asyncio.Future[bool] = asyncio.create_task(window.acquire())
        try:
            await asyncio.wait([place, self._failed], return_when=asyncio.FIRST_COMPLETED)
            yield
        finally:
            place.add_done_callback(lambda _: window.release())


class Decode:
    def __init__(
        self,
        endpoint: AsyncEndpoint,
        pool: Pool,
        layout: Layout,
        renew_every_s: float,
        report: Callable[[str, bool], None],
    ) -> None:
        """`report` is given each load's request, and whether its blocks are now right."""
        self._endpoint, self._pool, self._layout = endpoint, pool, layout
        self._renew_every_s, self._report = renew_every_s, report
        self._claims: dict[str, _Claim] = {}
        # The samples of one prompt (n > 1) are requests that share an offer. The last releases it.
        self._sharers: Counter[str] = Counter()
        self._window = asyncio.Semaphore(READS_IN_FLIGHT)
        self._hosts: WeakValueDictionary[str, _Host] = WeakValueDictionary()
        self._tasks: set[asyncio.Task[None]] = set()

    def claim(self, request_id: str, peer: str, offer: Offer) -> None:
        claim = self._claims[request_id] = _Claim(peer, self._hosts.setdefault(peer, _Host()), offer)
        self._sharers[offer.signature] += 1
        task = asyncio.create_task(self._follow(request_id, claim))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    def load(self, load: Load) -> None:
        self._claims[load.request_id].load.set_result(load)

    def drop(self, request_id: str) -> None:
        self._claims.pop(request_id).load.set_result(None)

    def abort(self, request_id: str) -> None:
        if claim := self._claims.get(request_id):
            claim.fail("the request was aborted")

    async def _follow(self, request_id: str, claim: _Claim) -> None:
        renewing = asyncio.create_task(self._keep_renewing(claim))
        try:
            if load := await claim.load:
                await self._load(claim, load)
                del self._claims[request_id]
                self._report(request_id, claim.failure is None)
        finally:
            renewing.cancel()
        self._sharers -= Counter([claim.offer.signature])
        if claim.offer.signature not in self._sharers:
            # If this is lost, the lease expires.
            with suppress(CallError):
                await self._endpoint.call(claim.peer, RELEASE, json.dumps(claim.offer.to_params()).encode())

    async def _keep_renewing(self, claim: _Claim) -> None:
        with suppress(Refused):
            while True:
                await asyncio.sleep(self._renew_every_s)
                with suppress(CallError):
                    await self._open(claim)

    async def _load(self, claim: _Claim, load: Load) -> None:
        began = time.monotonic()
        await self._try(claim, partial(self._open, claim))
        reads = plan_reads(self._pool.page_bytes, len(load.blocks))
        await asyncio.gather(*(self._read_some(claim, load, reads) for _ in range(READS_TO_A_PEER)))
        if claim.failure:
            log.warning("The KV of %s did not load from %s: %s", load.request_id, claim.peer, claim.failure)
        else:
            length, took_ms = sum(self._pool.page_bytes) * len(load.blocks), 1e3 * (time.monotonic() - began)
            log.debug(
                "Loaded %d bytes for %s from %s in %.1f ms", length, load.request_id, claim.peer, took_ms
            )

    async def _read_some(self, claim: _Claim, load: Load, reads: Iterator[tuple[range, range]]) -> None:
        # The peer's places are kept until the load ends: a request is of use only when whole, so the oldest goes first.
        async with claim.place_in(claim.host.window):
            while not claim.failure and (read := next(reads, None)):
                async with claim.place_in(self._window):
                    await self._try(claim, partial(self._read, claim, load, *read))

    async def _open(self, claim: _Claim) -> None:
        request = json.dumps([claim.offer.to_params(), self._layout]).encode()
        if refusal := await self._endpoint.call(claim.peer, OPEN, request):
            raise Refused(bytes(refusal).decode())

    async def _read(self, claim: _Claim, load: Load, layers: range, places: range) -> None:
        signature, blocks = claim.offer.signature.encode(), load.blocks[places.start : places.stop]
        offered = load.first + places.start, load.first + places.stop
        request = READ_REQUEST.pack(signature, layers.start, layers.stop, *offered)
        async with self._pool.fill(layers, blocks) as room:
            length = await self._endpoint.call_into(claim.peer, READ, request, room)
            if length != size(self._pool, layers, len(blocks)):
                raise Refused("the lease has ended, or the engine has restarted")

    async def _try(self, claim: _Claim, attempt: Callable[[], Awaitable[None]]) -> None:
        """Raises nothing: whatever goes wrong becomes the claim's failure, so that the other reads are waited for."""
        for tries_left in reversed(range(TRIES)):
            if claim.failure:
                return
            served_before = claim.host.calls_served
            try:
                await attempt()
                claim.host.calls_served += 1
                return
            except Exception as error:
                if tries_left and isinstance(error, _PASSING):
                    await asyncio.sleep(getattr(error, "retry_after", 0))
                    continue
                claim.fail(why := f"{type(error).__name__}: {error}")
                if isinstance(error, _UNSERVED) and claim.host.calls_served == served_before:
                    self._give_up_on(claim.host, why)

    def _give_up_on(self, host: _Host, why: str) -> None:
        """Each load that waits for its window would take as long again to find that out."""
        for claim in self._claims.values():
            if claim.host is host and claim.load.done():
                claim.fail(f"that host serves nothing ({why})")
