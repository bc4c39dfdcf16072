"""The connector's half in vLLM's scheduler. It touches no network: each step takes its orders to the workers.

Every `Claim` is followed by exactly one `Load` or `Drop`, and an `Abort` comes only after a `Load`. Every worker
answers each `Hold` and each `Load` exactly once, and vLLM keeps the request's blocks until all have.
"""

import itertools
import logging
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

from ._introductions import Introductions
from ._offer import Engine, Offer, describe_prompt

# Under vLLM's logger, to appear in the engine's log.
log = logging.getLogger("vllm.lanebreak")


@dataclass(frozen=True)
class Hold:
    """Serve this offer, and report when nobody will read its blocks again."""

    request_id: str
    offer: Offer


@dataclass(frozen=True)
class Claim:
    """Keep a prefill engine's offer alive while this request waits for blocks of its own."""

    request_id: str
    engine: Engine
    offer: Offer


@dataclass(frozen=True)
class Load:
    """Read the claimed offer from its `first`th block on, into `blocks`, and report when nothing writes to them."""

    request_id: str
    first: int
    blocks: Sequence[int]


@dataclass(frozen=True)
class Drop:
    """Give the claimed offer back unread."""

    request_id: str


@dataclass(frozen=True)
class Abort:
    """Start no more reads for this load, if it is still running."""

    request_id: str


Order: TypeAlias = Hold | Claim | Load | Drop | Abort


class Scheduler:
    def __init__(
        self,
        engine: Engine,
        engine_id: str,
        block_tokens: int,
        introductions: Introductions,
        *,
        prefills: bool,
        decodes: bool,
        weights_for: Callable[[Any], str] = lambda _: "",
        are_media_hashed: bool = True,
    ):
        """`weights_for` names the weights that a request would get now, where the layout does not."""
        self._weights_for, self._introductions = weights_for, introductions
        self._are_media_hashed = are_media_hashed
        self.secret = secrets.token_bytes(32)
        self._engine, self._engine_id, self._block_tokens = engine, engine_id, block_tokens
        self._prefills, self._decodes = prefills, decodes
        self._serials = itertools.count(1)
        self._claimed: dict[str, tuple[Offer, str]] = {}
        self._loaded: set[str] = set()
        self._orders: list[Order] = []

    def close(self) -> None:
        self._introductions.close()

    def take_orders(self) -> list[Order]:
        orders, self._orders = self._orders, []
        return orders

    def arrived(self, request: Any) -> None:
        params, request_id = request.kv_transfer_params, request.request_id
        if not (self._decodes and isinstance(params, dict) and params.get("do_remote_prefill")):
            return
        try:
            engine, offer = Engine.from_params(params), Offer.from_params(params)
        except (KeyError, ValueError) as error:
            log.warning("Recomputing %s: no LanebreakConnector wrote its parameters (%r)", request_id, error)
            return
        if engine.ranks != self._engine.ranks:
            sizes = engine.ranks, self._engine.ranks
            log.warning("Recomputing %s: tensor_parallel_size is %d there and %d here", request_id, *sizes)
            return
        try:
            engine = self._introductions.whom_to_call(engine, params.get("remote_engine_id"))
        except ValueError as error:
            log.warning("Recomputing %s: %s", request_id, error)
            return
        self._orders.append(Claim(request_id, engine, offer))
        weights = self._weights_for(request)
        if offer.is_for(request, weights, self._are_media_hashed):
            self._claimed[request_id] = offer, weights
            return
        self._orders.append(Drop(request_id))
        # vLLM's server makes such a request, with no real prompt, only to have an offer given back.
        if not request.abort_immediately:
            log.warning(
                "Recomputing %s: its blocks were offered for another prompt, or other weights", request_id
            )

    def tokens_to_load(self, request: Any, computed_tokens: int) -> int:
        """Beyond those in the local prefix cache, which vLLM gives in whole blocks."""
        offer, weights = self._claimed.get(request.request_id, (None, ""))
        # The weights may have been replaced while it waited.
        return (
            max(offer.tokens - computed_tokens, 0) if offer and weights == self._weights_for(request) else 0
        )

    def allocated(self, request: Any, blocks: Sequence[int], tokens_to_load: int) -> None:
        """`blocks` are all the request's, and the first may be shared with other requests.

        A claim is used once, so a request that is preempted, or whose load failed, is computed here.
        """
        offer, _ = self._claimed.pop(request.request_id, (None, ""))
        if not offer:
            return
        if tokens_to_load:
            first = (offer.tokens - tokens_to_load) // self._block_tokens
            self._orders.append(
                Load(request.request_id, first, blocks[first : self._blocks_for(offer.tokens)])
            )
            self._loaded.add(request.request_id)
        else:
            self._orders.append(Drop(request.request_id))

    def finished(self, request: Any, blocks: Sequence[int], *, completed: bool) -> dict[str, Any] | None:
        """The parameters for a decoder, if the blocks are to be held."""
        params, request_id = request.kv_transfer_params, request.request_id
        if self._claimed.pop(request_id, None):
            self._orders.append(Drop(request_id))
        if request_id in self._loaded:
            self._loaded.remove(request_id)
            if not completed:
                self._orders.append(Abort(request_id))

        tokens = min(request.num_computed_tokens - request.num_in_flight_tokens, request.num_prompt_tokens)
        wanted = self._prefills and isinstance(params, dict) and params.get("do_remote_decode")
        if not (wanted and completed and tokens > 0):
            return None
        held = tuple(blocks[: self._blocks_for(tokens)])
        prompt = describe_prompt(request, tokens, self._weights_for(request), self._are_media_hashed)
        offer = Offer(next(self._serials), held, tokens, prompt).signed(self.secret)
        self._orders.append(Hold(request_id, offer))
        return {
            "do_remote_prefill": True,
            "do_remote_decode": False,
            "remote_engine_id": self._introductions.introduce(self._engine, self._engine_id),
            **self._engine.to_params(),
            **offer.to_params(),
            "dcp_size": 1,
            "pp_size": 1,
            "remote_blocks_expiry_time": None,
            "transfer_mode": "pull",
        }

    def _blocks_for(self, tokens: int) -> int:
        return -(-tokens // self._block_tokens)
