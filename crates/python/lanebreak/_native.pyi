"""The types of the extension in `../src`, which documents it."""

import os
from collections.abc import Callable, Iterable, Sequence
from typing import Generic, Self, SupportsIndex, TypeAlias, TypeVar, final

from ._buffers import Buffer, Buffers, Message
from .errors import CallError

__all__ = [
    "Arrivals",
    "Bell",
    "CacheClient",
    "Endpoint",
    "Gauge",
    "Inbox",
    "Lent",
    "Operation",
    "Pages",
    "Reader",
    "Request",
    "Responder",
    "Settings",
    "Shelf",
    "Transfers",
    "generate_key",
    "prepare_for_exit",
    "release_returned_buffer",
]

_T = TypeVar("_T")
_Method: TypeAlias = str | int
_Target: TypeAlias = str | tuple[str, str]
_Calls: TypeAlias = list[tuple[_Target, _Method, Message]]
_Terms: TypeAlias = tuple[float | None, bool | None]
_Path: TypeAlias = str | os.PathLike[str]
_Transfer: TypeAlias = tuple[Operation[_T], Gauge]
_Started: TypeAlias = tuple[int, Request, Responder]
_Batch: TypeAlias = Operation[tuple[list[bool], str | None]]

def generate_key() -> str:
    """A new cluster key, as text."""

def prepare_for_exit() -> None: ...
def release_returned_buffer() -> None: ...

@final
class Request:
    """A whole request."""

    @property
    def body(self) -> memoryview:
        """Its bytes, read-only. They may be kept."""
    @property
    def peer(self) -> str:
        """The address of the caller's endpoint."""
    @property
    def time_left(self) -> float:
        """Seconds until the caller stops waiting."""
    @property
    def cancelled(self) -> bool:
        """Whether the caller has cancelled, or its time has run out."""

@final
class Pages:
    """Some pages of one buffer, in the order of `indices`. Page `i` begins at byte `i * page_bytes`."""

    def __new__(cls, buffer: Buffer, page_bytes: int, indices: Iterable[SupportsIndex]) -> Self: ...
    @property
    def nbytes(self) -> int:
        """The length of these pages together."""

@final
class Lent:
    """A message whose memory is wanted back: `on_return` is called, on any thread, once nothing reads it any more."""

    def __new__(cls, message: Buffers, on_return: Callable[[], object]) -> Self: ...

@final
class Shelf:
    """Objects in memory, by name, for peers to pull and push."""

    def __new__(cls, limit_bytes: int) -> Self:
        """A push that would take it over `limit_bytes` is refused."""
    def insert(self, name: str, buffer: Buffer) -> None:
        """Adds or replaces an object, with no copy. Leave the buffer alone while it is here, or is being pulled."""
    def get(self, name: str) -> memoryview | None:
        """An object, if all of it is here."""
    def remove(self, name: str) -> memoryview | None:
        """Takes an object away, and so makes room for others."""

@final
class Responder:
    def respond(self, response: Message | None) -> None: ...
    def fail(self, reason: str) -> None: ...
    def stop(self) -> None: ...
    def poll_cancelled(self, bell: Bell, token: int) -> bool: ...

@final
class Bell:
    def fileno(self) -> int: ...
    def ring(self, token: int) -> None: ...
    def collect(self) -> list[int]: ...

@final
class Reader:
    def fileno(self) -> int: ...
    def read(self, bell: Bell) -> tuple[list[int], bool]: ...

@final
class Operation(Generic[_T]):
    def poll(self, bell: Bell, token: int) -> bool: ...
    def wait(self, seconds: float) -> bool: ...
    def result(self) -> _T: ...
    def abandon(self) -> None: ...

@final
class Arrivals:
    def next(self) -> Operation[tuple[int, memoryview | CallError] | None]: ...
    def close(self) -> None: ...

@final
class Inbox:
    def take(self) -> _Started | None: ...
    def poll(self, bell: Bell, token: int) -> _Started | None: ...

@final
class Settings:
    def __new__(
        cls,
        *,
        key: str | None = None,
        key_file: _Path | None = None,
        without_keys: bool = False,
        polling: str = "briefly",
        mtu: int | None = None,
        link_gbps: float | None = None,
        dscp: Sequence[int] | None = None,
        memory_bytes: int | None = None,
        handler_queue: int | None = None,
        aliases: Sequence[str] = ...,
    ) -> Self: ...

@final
class Endpoint:
    def __new__(cls, address: str, methods: list[_Method], settings: Settings, fails_fast: bool) -> Self: ...
    def address(self) -> str: ...
    def inbox(self) -> Inbox: ...
    def reply_reader(self) -> Reader: ...
    def request_reader(self) -> Reader: ...
    def serve_on_threads(self) -> None: ...
    def transfers(self) -> Transfers: ...
    def handle(self, method: _Method, number: int) -> None: ...
    def call(
        self, peer: _Target, method: _Method, request: Message, terms: _Terms
    ) -> Operation[memoryview]: ...
    def call_into(
        self, peer: str, method: _Method, request: Message, into: Buffers, terms: _Terms
    ) -> Operation[int]: ...
    def step(self, calls: _Calls, terms: _Terms) -> Operation[list[memoryview | CallError]]: ...
    def arrivals(self, calls: _Calls, terms: _Terms) -> Arrivals: ...
    def quorum(self, calls: _Calls, needed: int, terms: _Terms) -> Operation[dict[int, memoryview]]: ...
    def step_into(
        self, calls: list[tuple[str, _Method, Message, Buffers]], terms: _Terms
    ) -> Operation[list[int | CallError]]: ...
    def send(self, peer: str, method: _Method, message: Message, terms: _Terms) -> Operation[None]: ...
    def connect(self, peer: str, timeout: float | None) -> Operation[None]: ...
    def drain(self) -> Operation[None]: ...
    def set_keys(self, keys: str) -> None: ...
    def suspects(self) -> list[str]: ...
    def metrics(self) -> str: ...
    def close(self) -> None: ...

@final
class Gauge:
    def read(self) -> tuple[int, int | None, int]: ...

@final
class Transfers:
    def serve_shelf(self, shelf: Shelf) -> None: ...
    def serve_folder(self, path: _Path, read_only: bool) -> None: ...
    def push(self, peer: str, name: str, source: Buffer, resume_for: float) -> _Transfer[None]: ...
    def push_file(self, peer: str, name: str, path: _Path, resume_for: float) -> _Transfer[None]: ...
    def pull(self, peer: str, name: str, resume_for: float) -> _Transfer[memoryview]: ...
    def pull_into(self, peer: str, name: str, into: Buffer, resume_for: float) -> _Transfer[int]: ...
    def pull_file(self, peer: str, name: str, path: _Path, resume_for: float) -> _Transfer[None]: ...

@final
class CacheClient:
    def __new__(
        cls, servers: Sequence[str], patience: float | None, streams: int | None, settings: Settings
    ) -> Self: ...
    def server_of(self, key: str) -> str: ...
    def exists(self, keys: Sequence[str]) -> _Batch: ...
    def delete(self, keys: Sequence[str]) -> _Batch: ...
    def get(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> _Batch: ...
    def set(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> _Batch: ...
    def close(self) -> None: ...
