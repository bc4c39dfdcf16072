"""A prefill worker's three methods.

    OPEN     an offer and the decoder's layout -> nothing, or why not. It renews the lease, and may be repeated
    READ     an offer's signature, some layers and some of the offer's blocks -> their pages, or nothing
    RELEASE  an offer -> nothing. It ends the lease

A read names blocks by their places in the offer, so it has no way to name any other.
"""

import json
import struct
from contextlib import suppress
from functools import partial

from .. import AsyncHandler, Lent, Method, Request
from ._layout import Layout, differences
from ._leases import Leases, Refused
from ._offer import Offer
from ._pools import READ_BYTES, Pool, size

OPEN, READ, RELEASE = (f"lanebreak.vllm.1/{name}" for name in ["open", "read", "release"])
READ_REQUEST = struct.Struct("<32s4I")
"""The signature, then the start and end of the layers and of the blocks."""


class Prefill:
    def __init__(self, pool: Pool, layout: Layout, leases: Leases) -> None:
        self._pool, self._layout, self._leases = pool, layout, leases

    def handlers(self) -> dict[Method, AsyncHandler]:
        return {OPEN: self._open, READ: self._read, RELEASE: self._release}

    def _open(self, request: Request) -> bytes:
        params, layout = json.loads(bytes(request.body))
        try:
            self._leases.renew(Offer.from_params(params))
        except Refused as refusal:
            return str(refusal).encode()
        return differences(self._layout, layout).encode()

    async def _read(self, request: Request) -> Lent | None:
        signed, first_layer, end_layer, first_block, end_block = READ_REQUEST.unpack(request.body)
        signature, layers = signed.decode(), range(first_layer, end_layer)
        try:
            blocks = self._leases.begin_read(signature).blocks[first_block:end_block]
        except Refused:
            return None
        done = partial(self._leases.end_read, signature)
        exist = end_layer <= len(self._pool.page_bytes) and len(blocks) == end_block - first_block
        if not (
            exist and 0 < size(self._pool, layers, len(blocks)) <= max(READ_BYTES, *self._pool.page_bytes)
        ):
            done()
            return None
        return await self._pool.lend(layers, blocks, done)

    def _release(self, request: Request) -> None:
        with suppress(Refused):
            self._leases.release(Offer.from_params(json.loads(bytes(request.body))))
