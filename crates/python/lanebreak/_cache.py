"""The client of `lanebreak cache`, for threads."""

import math
import time
from collections.abc import Sequence
from typing import TypeVar

from . import _janitor, _native
from ._buffers import Buffers
from ._log import contained, log
from ._settings import Settings, checked
from ._typing import Self, Unpack

T = TypeVar("T")

_LOG_EVERY_SECONDS = 10


class Cache:
    """Spreads keys over `servers`, each `HOST:PORT`. All clients must spell them alike, in any order.
    A name must stand for one host: one with several IPv4 or several IPv6 addresses raises `SetupError`.
    `servers` may be a `Service`. A key that moves to another server loses its value, and never finds an older one.
    Ordinary values then last only while some client of the cache runs, with no break of a second.

    Every method takes a batch and gives a result for each key. A key that fails is a miss, or is not stored, and the
    reason goes to the logger `lanebreak`. Any number of threads may share it.

    A server that is silent for `timeout` seconds (0.3) gives misses until it answers again. `streams` is how many
    threads move values, up to eight.
    """

    def __init__(
        self,
        servers: Sequence[str] | _native.Service,
        *,
        timeout: float | None = None,
        streams: int | None = None,
        **settings: Unpack[Settings],
    ) -> None:
        self._client, self._errors = connect(servers, timeout, streams, settings), ErrorLog()

    def set(self, keys: Sequence[str], values: Sequence[Buffers]) -> list[bool]:
        """Whether each value was stored."""
        return self._noted(self._client.set(keys, values).result())

    def get(self, keys: Sequence[str]) -> list[memoryview | None]:
        """Each key's value, whatever its length, or `None`."""
        return self._noted(self._client.load(keys).result())

    def get_into(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> list[bool]:
        """Loads each value straight into its buffer. A key is a hit only if its value is exactly as long."""
        return self._noted(self._client.get(keys, buffers).result())

    def exists(self, keys: Sequence[str]) -> list[bool]:
        """Whether each key has a value. This counts as a use of it."""
        return self._noted(self._client.exists(keys).result())

    def delete(self, keys: Sequence[str]) -> list[bool]:
        """Forgets each key, and tells whether it had a value."""
        return self._noted(self._client.delete(keys).result())

    def clear(self) -> bool:
        """Forgets every value, whoever stored it, and tells whether every server did."""
        return all(self._noted(self._client.clear().result()))

    def stats(self) -> dict[str, dict[str, int]]:
        """For each server that answers: its `hits`, `misses`, `evictions`, `keys`, `occupied_bytes` and more."""
        return self._noted(self._client.stats().result())

    def server_of(self, key: str) -> str:
        """The server that holds `key`, if any does."""
        return self._client.server_of(key)

    def close(self) -> None:
        """Ends every batch under way and frees its descriptors. After this, no buffer is read or written any more."""
        self._client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _noted(self, outcome: tuple[T, str | None]) -> T:
        results, error = outcome
        self._errors.note(error)
        return results


def connect(
    servers: Sequence[str] | _native.Service, timeout: float | None, streams: int | None, settings: Settings
) -> _native.CacheClient:
    if isinstance(servers, str):
        raise TypeError(f"servers is a list, such as [{servers!r}], or a Service")
    _janitor.ensure_running()
    return _native.CacheClient(servers, timeout, streams, checked(settings))


class ErrorLog:
    """Errors count as misses, so without this a wrong key would look like a cache that never hits."""

    _logged_at = -math.inf

    def note(self, error: str | None) -> None:
        if error and time.monotonic() >= self._logged_at + _LOG_EVERY_SECONDS:
            self._logged_at = time.monotonic()
            with contained():
                log.warning("the cache is missing or failing to store: %s", error)
