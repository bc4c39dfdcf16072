"""Which offers a prefill worker still serves. Any thread may call.

vLLM reuses a request's blocks only after `collect` has named the request. `collect` names it only when its lease has
ended and no response reads its blocks, and an ended lease admits no reader. So no response reads a reused block.

A decoder may present an offer before the step that tells this worker of it. That is safe to serve: the scheduler
holds an offer's blocks until this worker names it, and announces offers in the order of their serials. So a signed
offer beyond the last one announced is still held, and any other that is not in the table has ended.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from ._offer import Offer


class Refused(Exception):
    """A prefill worker will not serve an offer. Asking again is of no use."""


@dataclass
class _Lease:
    offer: Offer
    expires: float
    request_id: str | None = None
    """Known once the offer has been announced."""
    readers: int = 0
    ended: bool = False


class Leases:
    def __init__(self, duration_s: float, clock: Callable[[], float] = time.monotonic) -> None:
        self.secret: bytes | None = None
        """The scheduler's. It comes with the first step, before any offer exists."""
        self._duration_s, self._clock = duration_s, clock
        self._lock = threading.Lock()
        self._by_signature: dict[str, _Lease] = {}
        self._last_announced = 0

    def announce(self, request_id: str, offer: Offer) -> None:
        with self._lock:
            self._find_or_begin(offer).request_id = request_id
            self._last_announced = offer.serial

    def renew(self, offer: Offer) -> None:
        with self._lock:
            self._presented(offer).expires = self._clock() + self._duration_s

    def release(self, offer: Offer) -> None:
        with self._lock:
            self._presented(offer).ended = True

    def end_all(self) -> None:
        with self._lock:
            for lease in self._by_signature.values():
                lease.ended = True

    def begin_read(self, signature: str) -> Offer:
        """The offer's blocks stay as they are until `end_read`."""
        with self._lock:
            lease = self._by_signature.get(signature)
            if not lease or lease.ended:
                raise Refused("the lease has ended")
            lease.readers += 1
            return lease.offer

    def end_read(self, signature: str) -> None:
        with self._lock:
            self._by_signature[signature].readers -= 1

    def collect(self) -> set[str]:
        """The requests whose blocks may now be reused. Each is named once."""
        now, freed = self._clock(), set()
        with self._lock:
            for signature, lease in list(self._by_signature.items()):
                lease.ended |= lease.expires <= now
                if lease.ended and not lease.readers and lease.request_id is not None:
                    freed.add(lease.request_id)
                    del self._by_signature[signature]
        return freed

    def _presented(self, offer: Offer) -> _Lease:
        if self.secret is None or not offer.is_signed_by(self.secret):
            raise Refused("this engine made no such offer: it has restarted, or the parameters were altered")
        collected = offer.serial <= self._last_announced and offer.signature not in self._by_signature
        if collected or (lease := self._find_or_begin(offer)).ended:
            raise Refused("the lease has ended")
        return lease

    def _find_or_begin(self, offer: Offer) -> _Lease:
        return self._by_signature.setdefault(offer.signature, _Lease(offer, self._clock() + self._duration_s))
