"""Which weights a running engine gives a request: whether its own have been replaced, and those of an adapter.

vLLM's workers load an adapter whenever they lack it, from whatever its path then holds, and vLLM caches KV by the
adapter's name and path. So an adapter is known only for as long as its files are those that were first seen.
"""

import functools
import hashlib
import secrets
from typing import Any

from .._alterations import Alterations
from .._log import log
from .._weights import warn, watch, wrap
from ._adapters import Unidentified, adapter_state, digest, download

# The methods of its workers that vLLM calls while it serves, and that leave the weights alone.
_HARMLESS = """checkpoint_prepare checkpoint_restore compute_weight_checksums get_model_inspection
init_weight_transfer_engine release_late_interaction_query_cache save_sharded_state shutdown_weight_transfer_engine
""".split()
_REMEMBERED_DIGESTS = 65_536
_MISSING = "no files"


class Changes:
    def __init__(self, tag: str | None) -> None:
        self.era = ""
        """Empty for as long as the engine has the weights that it started with, and then its own."""
        self._tag, self._alterations, self._count = tag, Alterations(), 0
        # The name and path that each number was first seen with, and the state of each of those. `None` once changed.
        self._first_seen: dict[object, object] = {}
        self._digest = functools.lru_cache(_REMEMBERED_DIGESTS)(digest)

    def follow(self, engine_core: type) -> None:
        """Every way in which vLLM gives its workers weights passes these, in the scheduler's process."""

        def call(original: Any, core: object, method: object, *more: object, **keywords: object) -> Any:
            if method in _HARMLESS:
                return original(core, method, *more, **keywords)
            self.look_for_alterations()
            self.begin_era(f"its workers have run {method!s:.50}")
            try:
                return original(core, method, *more, **keywords)
            finally:
                # An engine whose workers are in other processes cannot count these.
                self._alterations.count_new()

        def adding(lora_request: Any) -> None:
            self.of_adapter(lora_request)

        def resetting(*_: object, **__: object) -> None:
            # A trainer's writes may leave no other trace, but it must reset this cache or vLLM itself reuses old KV.
            # vLLM also resets it to sleep, which may discard the weights.
            self.begin_era("its prefix cache has been reset")

        wrap(engine_core, "collective_rpc", call)
        watch(engine_core, "reset_prefix_cache", resetting)
        watch(engine_core, "add_lora", adding)

    def begin_era(self, why: str, changes: int = 1) -> None:
        if not self.era:
            log.warning("this engine may have new weights, and so stops sharing KV as it did: %s", why)
        self.era, self._count = secrets.token_hex(16), self._count + changes

    def look_for_alterations(self) -> None:
        if changes := self._alterations.count_new():
            self.begin_era("other code has altered its model", changes)

    def so_far(self) -> str:
        """Empty if there are none. A tag vouches that engines get the same ones, but not at the same moment."""
        self.look_for_alterations()
        return str(self._count or "") if self._tag else self.era

    def of_adapter(self, adapter: Any) -> str | None:
        """Empty for no adapter, and `None` for one that cannot be identified."""
        if not adapter:
            return ""
        name, path, found = adapter.lora_name, adapter.lora_path, ""
        # First, since one that cannot be identified takes the place of another all the same.
        self._see(adapter.lora_int_id, (name, path))
        try:
            if (name, path) not in self._first_seen:
                download(path)
            found = self._digest(*(state := adapter_state(path)))
            self._see((name, path), state)
            if self.was_replaced(adapter):
                raise Unidentified("the adapter has been replaced")
        except (Unidentified, OSError) as why:
            # A worker may load files that come later, and before they are seen here.
            self._first_seen.setdefault((name, path), _MISSING)
            if not self._tag:
                warn(path, str(why))
                return None
        return hashlib.sha256(repr([name, path, adapter.is_3d_lora_weight, found]).encode()).hexdigest()

    def was_replaced(self, adapter: Any) -> bool:
        keys = [adapter.lora_int_id, (adapter.lora_name, adapter.lora_path)]
        return any(self._first_seen.get(key, "") is None for key in keys)

    def _see(self, key: object, seen: object) -> None:
        if self._first_seen.setdefault(key, seen) != seen:
            self._first_seen[key] = None
