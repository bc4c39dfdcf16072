"""A connector for LMCache's `native_plugin` adapter, to servers run by `lanebreak cache`.

It does not import LMCache, and no thread drives it: the adapter waits on `event_fd`, and `drain_completions` moves each
batch on. LMCache's memoryviews do not own their memory, which it reuses as soon as a batch completes. So a batch
completes, well or badly, only when the lanes have let go of every buffer.
"""

import itertools
import threading
from collections.abc import Sequence
from typing import TypeAlias

from . import _native
from ._buffers import Buffers
from ._cache import ErrorLog, connect
from ._settings import Settings
from ._typing import Unpack

Completion: TypeAlias = tuple[int, bool, str, list[bool]]
"""A batch's number, whether it succeeded, its first error or "", and a result for each key."""

_Batch: TypeAlias = "_native.Operation[tuple[list[bool], str | None]]"


class Connector:
    """It takes the arguments of `lanebreak.Cache`."""

    def __init__(
        self,
        servers: Sequence[str],
        *,
        timeout: float | None = None,
        streams: int | None = None,
        **settings: Unpack[Settings],
    ) -> None:
        self._client, self._errors = connect(servers, timeout, streams, settings), ErrorLog()
        self._bell = _native.Bell()
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()
        # Each with whether an error for one key fails it. If not, that key is only a miss.
        self._batches: dict[int, tuple[_Batch, bool]] = {}

    def event_fd(self) -> int:
        """Readable when it is time to call `drain_completions`, which may then find none complete."""
        return self._bell.fileno()

    def submit_batch_exists(self, keys: Sequence[str]) -> int:
        return self._submit(self._client.exists(keys))

    def submit_batch_get(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> int:
        """A key is a hit only if its value is exactly as long as its buffer."""
        return self._submit(self._client.get(keys, buffers))

    def submit_batch_set(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> int:
        """The batch succeeds only if every value was stored."""
        return self._submit(self._client.set(keys, buffers), all_or_failure=True)

    def submit_batch_delete(self, keys: Sequence[str]) -> int:
        return self._submit(self._client.delete(keys))

    def drain_completions(self) -> list[Completion]:
        completions = []
        with self._lock:
            for number in self._bell.collect():
                if number in self._batches and self._batches[number][0].poll(self._bell, number):
                    batch, all_or_failure = self._batches.pop(number)
                    results, error = batch.result()
                    completions.append((number, not (error and all_or_failure), error or "", results))
                    self._errors.note(error)
        return completions

    def server_of(self, key: str) -> str:
        """The server that holds `key`, if any does."""
        return self._client.server_of(key)

    def close(self) -> None:
        """Cancels every batch under way. When this returns, no buffer is read or written any more."""
        with self._lock:
            while self._batches:
                self._batches.popitem()[1][0].abandon()
            self._client.close()

    def _submit(self, batch: _Batch, all_or_failure: bool = False) -> int:
        with self._lock:
            number = next(self._numbers)
            self._batches[number] = batch, all_or_failure
            if batch.poll(self._bell, number):
                self._bell.ring(number)
        return number
