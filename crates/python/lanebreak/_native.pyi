"""The types of the extension in `../src`, which documents it."""

import os
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from types import EllipsisType
from typing import Any, ClassVar, Generic, SupportsIndex, TypeAlias, TypeVar, final

from ._buffers import Buffer, Buffers, Message
from ._threads import Hub
from ._typing import Self
from .errors import CallError

__all__ = [
    "Answers",
    "Bell",
    "CacheClient",
    "Choice",
    "Endpoint",
    "Inbox",
    "Lent",
    "MemoryStore",
    "Operation",
    "Outlet",
    "Pages",
    "Queue",
    "Request",
    "Reservation",
    "Responder",
    "RoleGuard",
    "Service",
    "Settings",
    "Share",
    "SlowSteps",
    "Source",
    "Taken",
    "Transfers",
    "WithBackup",
    "__version__",
    "collect_log",
    "folder_id",
    "generate_key",
    "next_log_line",
    "prepare_for_exit",
    "release_returned_buffer",
    "reserve",
    "return_unsent",
    "run_command",
    "snapshot",
    "snapshot_call",
    "snapshot_source",
    "this_process",
]

_T = TypeVar("_T")
_Method: TypeAlias = str | int
_Peer: TypeAlias = str | Choice
_Target: TypeAlias = _Peer | tuple[_Peer, _Peer] | WithBackup
_Calls: TypeAlias = list[tuple[_Target, _Method, Message] | tuple[_Target, _Method, Message, bytes]]
_CallTimes: TypeAlias = tuple[str | None, _Method, float, float, float, str | None, bool]
_Terms: TypeAlias = tuple[float | None, bool | None, bytes | None, str | None]
_Path: TypeAlias = str | os.PathLike[str]
_Selection: TypeAlias = tuple[bool, str | None, list[str]]
_Batch: TypeAlias = Operation[tuple[list[bool], str | None]]

__version__: str

def folder_id(path: _Path, selection: _Selection) -> Operation[str]: ...
def generate_key() -> str:
    """A new cluster key, as text."""

def run_command(arguments: Sequence[str]) -> int: ...
def collect_log(wanted: str | None) -> None: ...
def next_log_line() -> tuple[int, str]: ...
def prepare_for_exit() -> None: ...
def release_returned_buffer() -> None: ...
def reserve(arguments: object) -> Reservation | None: ...
def return_unsent(arguments: object, was_tried: bool) -> None: ...
def snapshot(message: Message | None) -> Message | None: ...
def snapshot_call(call: _T) -> _T: ...
def snapshot_source(source: Buffer | Lent) -> object: ...
def this_process() -> tuple[int, int]: ...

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
    def role(self) -> str | None:
        """The name that this endpoint's keys give to the caller's key, if it has one."""
    @property
    def identity(self) -> str | None:
        """The SPIFFE ID in the caller's certificate, or else its first DNS name. None for a shared key."""
    @property
    def metadata(self) -> bytes:
        """What the caller sent beside the request. Empty if nothing."""
    @property
    def time_left(self) -> float:
        """Seconds until the caller stops waiting. Infinite for a stream with no timeout."""
    @property
    def cancelled(self) -> bool:
        """Whether the caller has cancelled, or its time has run out."""
    @property
    def draining(self) -> bool:
        """For a stream: whether its endpoint has begun to drain."""

@final
class Service:
    """A set of servers, its members, that are called as one. Any number of endpoints and threads may share it."""

    def __new__(cls, members: str | Sequence[str]) -> Self:
        """`"dns:HOST:PORT"`, `"srv:NAME"`, `"file:PATH"`, or each `HOST:PORT`. Lookups block it for up to 2 s."""
    def by_key(self, key: str | bytes) -> Choice:
        """The member that owns `key`. While that one restarts, a call waits for it. A `str` counts as its UTF-8."""
    def any(self) -> Choice:
        """A lightly loaded member. A call that is not executed there moves to another."""
    def member(self, name: str) -> Choice:
        """The member of this name, and no other. While it restarts, a call waits for it."""
    def members(self) -> list[str]:
        """The members' names, sorted."""
    def changes(self) -> Source[list[str]]:
        """The members now, and then again whenever they have changed. A late reader gets only the latest."""
    def changes_async(self) -> AsyncGenerator[list[str]]:
        """`changes`, for asyncio."""
    def members_for(self, key: str | bytes, count: int) -> list[str]:
        """The first `count` members in the key's order: its owner, then its backup, and so on."""
    def set_members(self, members: Sequence[str]) -> None:
        """Replaces the members, unless they come from DNS or a file."""

@final
class Choice:
    """A way to choose a member of a `Service`. It goes wherever a peer does, and chooses anew for each call."""

    def or_next(self) -> Choice:
        """Lets a call by key move to the key's next member, instead of waiting. It still runs at most once."""
    def with_backup(self) -> WithBackup:
        """Hedges each call with the key's next member, or any other. Only for methods that may run twice."""

@final
class WithBackup:
    """A `Choice` whose calls are hedged, for `call`, `step`, `arrivals` and `quorum`."""

@final
class Pages:
    """Some pages of one buffer, in the order of `indices`. Page `i` begins at byte `i * page_bytes`."""

    def __new__(cls, buffer: Buffer, page_bytes: int, indices: Iterable[SupportsIndex]) -> Self: ...
    @property
    def nbytes(self) -> int:
        """The length of these pages together."""

@final
class Lent:
    """A message that is read in place. `on_return` is called, on any thread, once nothing reads it any more."""

    def __new__(cls, message: Buffers, on_return: Callable[[], object] | None = None) -> Self: ...

@final
class MemoryStore:
    """Objects in memory, by name, for peers to pull and push."""

    def __new__(cls, limit_bytes: int) -> Self:
        """A push that would take it over `limit_bytes` is refused."""
    def insert(self, name: str, buffer: Buffer) -> None:
        """Adds or replaces an object, with no copy. It is hashed now, and a pull gets these bytes or fails.
        So insert an array again after each update."""
    def get(self, name: str) -> memoryview | None:
        """An object, if all of it is here."""
    def remove(self, name: str) -> memoryview | None:
        """Takes an object away, and so makes room for others."""

@final
class Reservation:
    def end(self) -> None: ...

@final
class Responder:
    def respond(self, response: Message | None, answers: Answers | None) -> bool: ...
    def fail(self, code: int, reason: str) -> None: ...
    @property
    def is_one_way(self) -> bool: ...
    def send_receipt(self) -> None: ...
    def stop(self) -> None: ...
    def cancelled(self) -> Operation[None]: ...

@final
class Answers:
    def send(self) -> None: ...

@final
class SlowSteps:
    def next(self) -> tuple[float, list[_CallTimes]] | None: ...

@final
class Queue:
    def fileno(self) -> int: ...
    def post(self, token: int) -> None: ...
    def forget(self, token: int) -> None: ...
    def drain(self) -> list[int]: ...
    def bell(self, token: int) -> Bell: ...

@final
class Bell: ...

@final
class Operation(Generic[_T]):
    @staticmethod
    def adopt_hub(hub: Hub) -> None: ...
    @staticmethod
    def hub() -> Hub | None: ...
    def submit(self, queue: Queue, token: int) -> bool: ...
    def wait(self, seconds: float) -> bool: ...
    def result(self) -> _T: ...
    def abandon(self) -> None: ...
    def progress(self) -> tuple[int, int | None, int]: ...
    def cancel(self) -> bool: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *exception: object) -> None: ...

@final
class Source(Generic[_T]):
    @property
    def peer(self) -> str | None:
        """The address of the server that took a stream, once its first item or its end has been read."""
    def poll(self, bell: Bell) -> _T | None | EllipsisType: ...
    def observe(self, on_result: Callable[[object], object], on_close: Callable[[], object]) -> None: ...
    def close(self) -> None: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> _T: ...
    def send(self, value: None, /) -> _T: ...
    def throw(self, kind: object, value: object = None, traceback: object = None, /) -> _T: ...

@final
class Outlet:
    def write(self, item: Message | None) -> bool: ...
    def ready(self) -> Operation[bool]: ...
    def stopped(self) -> Operation[None]: ...
    def finish(self) -> None: ...
    def fail(self, code: int, reason: str) -> None: ...

@final
class Inbox:
    def take(self) -> tuple[int, tuple[Request, Responder] | Taken] | None: ...
    def fileno(self) -> int: ...
    def drain(self) -> list[tuple[int, Taken]] | None: ...

@final
class Taken:
    @property
    def is_stream(self) -> bool: ...
    # With an `Outlet` if it is a stream, and otherwise a `Responder`.
    def start(self) -> tuple[Request, Any] | None: ...
    def refuse(self) -> None: ...
    def give_up(self) -> None: ...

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
        allow: dict[str, list[str]] | None = None,
        admin: str | None = None,
        certificate: _Path | None = None,
        private_key: _Path | None = None,
        ca: _Path | None = None,
        crl: _Path | None = None,
        server_identity: str | None = None,
        shared_keys: str | None = None,
        tcp: bool | None = None,
        tcp_fallback: bool | None = None,
        idempotent: Sequence[str | int] = ...,
    ) -> Self: ...

@final
class RoleGuard: ...

@final
class Endpoint:
    def __new__(
        cls,
        address: str,
        methods: list[tuple[_Method, bool | None]],
        settings: Settings,
        fails_fast: bool | None,
    ) -> Self: ...
    def address(self) -> str: ...
    def address_for(self, peer: str) -> str: ...
    def inbox(self) -> Inbox: ...
    def read_replies_on(self, queue: Queue) -> None: ...
    def transfers(self) -> Transfers: ...
    def handle(self, method: _Method, number: int, is_stream: bool | None) -> None: ...
    def call(
        self, peer: _Target, method: _Method, request: Message, terms: _Terms
    ) -> Operation[memoryview]: ...
    def call_into(
        self, peer: _Peer, method: _Method, request: Message, into: Buffers, terms: _Terms
    ) -> Operation[int]: ...
    def step(self, calls: _Calls, terms: _Terms) -> Operation[list[memoryview | CallError]]: ...
    def arrivals(self, calls: _Calls, terms: _Terms) -> Source[tuple[int, memoryview | CallError]]: ...
    def quorum(self, calls: _Calls, needed: int, terms: _Terms) -> Operation[dict[int, memoryview]]: ...
    def step_into(
        self, calls: list[tuple[_Peer, _Method, Message, Buffers]], terms: _Terms
    ) -> Operation[list[int | CallError]]: ...
    def send(self, peer: _Peer, method: _Method, message: Message, terms: _Terms) -> Operation[None]: ...
    def stream(
        self, peer: _Peer, method: _Method, request: Message, silence: float | None, terms: _Terms
    ) -> Source[memoryview]: ...
    def long_call(
        self, peer: _Peer, method: _Method, request: Message, silence: float | None, terms: _Terms
    ) -> Operation[memoryview]: ...
    def connect(self, peer: _Peer, timeout: float | None) -> Operation[None]: ...
    def drain(self, timeout: float | None) -> Operation[None]: ...
    def set_keys(self, keys: str) -> None: ...
    def vouchers(self, claim: bytes) -> list[bytes]: ...
    def call_service_as(self, role: str, service: Service) -> None: ...
    def call_as(self, role: str, peers: Sequence[str]) -> RoleGuard: ...
    def admin_address(self) -> str | None: ...
    def set_ready(self, ready: bool) -> None: ...
    def watch_slow_steps(self, seconds: float) -> SlowSteps: ...
    def suspects(self) -> list[str]: ...
    def metrics(self) -> str: ...
    def close(self) -> None: ...

@final
class Share:
    """A pulled folder, which its endpoint serves for as long as other hosts need it."""

    @property
    def may_leave(self) -> bool:
        """Whether no other host needs this one any more. To close the endpoint sooner costs them only time."""

@final
class Transfers:
    def with_server_identity(self, identity: str) -> Transfers: ...
    def serve_memory(self, store: MemoryStore) -> None: ...
    def serve_folder(self, path: _Path, read_only: bool) -> None: ...
    def push(self, peer: _Peer, name: str, source: Buffer | Lent, resume_for: float) -> Operation[None]: ...
    def push_file(
        self, peer: _Peer, name: str, path: _Path, as_is: bool, resume_for: float
    ) -> Operation[None]: ...
    def pull(self, peer: _Peer, name: str, resume_for: float) -> Operation[memoryview]: ...
    def pull_into(self, peer: _Peer, name: str, into: Buffer, resume_for: float) -> Operation[int]: ...
    def push_folder(
        self, peer: _Peer, name: str, path: _Path, selection: _Selection, resume_for: float
    ) -> Operation[None]: ...
    def pull_folder(
        self, peer: _Peer, name: str, path: _Path, selection: _Selection, resume_for: float
    ) -> Operation[Share]: ...
    def pull_file(
        self, peer: _Peer, name: str, path: _Path, as_is: bool, resume_for: float
    ) -> Operation[None]: ...

@final
class CacheClient:
    IMMUTABLE_PREFIX: ClassVar[str]
    def __new__(
        cls, servers: Sequence[str] | Service, timeout: float | None, streams: int | None, settings: Settings
    ) -> Self: ...
    def server_of(self, key: str) -> str: ...
    def exists(self, keys: Sequence[str]) -> _Batch: ...
    def delete(self, keys: Sequence[str]) -> _Batch: ...
    def get(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> _Batch: ...
    def load(self, keys: Sequence[str]) -> Operation[tuple[list[memoryview | None], str | None]]: ...
    def clear(self) -> _Batch: ...
    def stats(self) -> Operation[tuple[dict[str, dict[str, int]], str | None]]: ...
    def set(self, keys: Sequence[str], buffers: Sequence[Buffers]) -> _Batch: ...
    def close(self) -> None: ...
