"""A connector for LMCache's `native_plugin` adapter, to servers run by `lanebreak cache`.

It does not import LMCache, and no thread drives it: the adapter waits on `event_fd`, and `drain_completions` moves each
batch on. LMCache's memoryviews do not own their memory, which it reuses as soon as a batch completes. So a batch
completes, well or badly, only when the lanes have let go of every buffer.

LMCache's keys name the model, but not the settings that decide its KV. So a key of LMCache's is shared with other
connectors only if the engine has added those, by `with_settings`, or if a `tag` vouches for the engines.
Only a key with those settings names its contents, since the engine then adds its weights too. So only such a key is
stored as immutable.
"""

import hashlib
import itertools
import re
import secrets
import threading
from collections.abc import Mapping, Sequence, Set
from typing import TypeAlias

from . import _native
from ._buffers import Buffers
from ._cache import ErrorLog, connect
from ._log import contained, log
from ._settings import Settings
from ._typing import Unpack

Completion: TypeAlias = tuple[int, bool, str, list[bool]]
"""A batch's number, whether it succeeded, its first error or "", and a result for each key."""

_Batch: TypeAlias = "_native.Operation[tuple[list[bool], str | None]]"

# The model, the rank, the group, the tokens' hash, and perhaps a salt.
_LMCACHES_KEY = re.compile(r"([^@]*)@[0-9a-f]{8,}@[0-9a-f]+@[0-9a-f]+(@|$)")
_SETTINGS_MARK = "#lanebreak-"


def with_settings(model: str, settings: Mapping[str, object]) -> str:
    """A name for the model in LMCache's keys that only engines with the same `settings` have."""
    digest = hashlib.sha256(repr(sorted(settings.items())).encode()).hexdigest()[:16]
    return f"{model}{_SETTINGS_MARK}{digest}"


class Connector:
    """It takes the arguments of `lanebreak.Cache`.

    Only connectors with the same `tag` share values. To give one is to say that their engines compute the same KV.
    """

    def __init__(
        self,
        servers: Sequence[str],
        *,
        tag: str | None = None,
        timeout: float | None = None,
        streams: int | None = None,
        **settings: Unpack[Settings],
    ) -> None:
        self._client, self._errors = connect(servers, timeout, streams, settings), ErrorLog()
        self._tag, self._own_tag, self._has_warned = tag, secrets.token_hex(16), False
        self._queue = _native.Queue()
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()
        # Each with whether an error for one key fails it. If not, that key is only a miss.
        self._batches: dict[int, tuple[_Batch, bool]] = {}

    def event_fd(self) -> int:
        """Readable when it is time to call `drain_completions`, which may then find none complete."""
        return self._queue.fileno()

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        return self._submit(self._client.exists(self._named(keys)))

    def submit_batch_get(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> int:
        """A key is a hit only if its value is exactly as long as its buffer."""
        return self._submit(self._client.get(self._named(keys), buffers))

    def submit_batch_set(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> int:
        """The batch succeeds only if every value was stored."""
        return self._submit(self._client.set(self._named(keys), buffers), all_or_failure=True)

    def submit_batch_delete(self, keys: Sequence[str]) -> int:
        return self._submit(self._client.delete(self._named(keys)))

    def drain_completions(self) -> list[Completion]:
        completions = []
        with self._lock:
            for number in self._queue.drain():
                if number in self._batches:
                    batch, all_or_failure = self._batches.pop(number)
                    results, error = batch.result()
                    completions.append((number, not (error and all_or_failure), error or "", results))
                    self._errors.note(error)
        return completions

    def server_of(self, key: str) -> str:
        """The server that holds `key`, if any does."""
        return self._client.server_of(self._name(key))

    def close(self) -> None:
        """Cancels every batch under way. When this returns, no buffer is read or written any more."""
        with self._lock:
            while self._batches:
                self._batches.popitem()[1][0].abandon()
            self._client.close()

    def _named(self, keys: Sequence[str]) -> list[str]:
        # A set has no order to pair its keys with their buffers by.
        if isinstance(keys, str | Set | Mapping):
            raise TypeError(f"keys is a Sequence of str, and not a {type(keys).__name__}")
        return [self._name(key) for key in keys]

    def _name(self, key: str) -> str:
        parts, tagged = _LMCACHES_KEY.match(key), f"{self._tag}@{key}" if self._tag else key
        if parts and _SETTINGS_MARK in parts[1]:
            return _native.CacheClient.IMMUTABLE_PREFIX + tagged
        if self._tag or not parts:
            return tagged
        if not self._has_warned:
            self._has_warned = True
            with contained():
                log.warning(
                    "the KV of %s is not shared with other LMCache servers, since its keys lack its engine's settings: "
                    'have vLLM load LanebreakLMCacheConnector, or give the servers of like engines one "tag"',
                    parts[1],
                )
        return f"{self._own_tag}@{key}"

    def _submit(self, batch: _Batch, all_or_failure: bool = False) -> int:
        with self._lock:
            number = next(self._numbers)
            self._batches[number] = batch, all_or_failure
            batch.submit(self._queue, number)
        return number
