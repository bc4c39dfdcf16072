"""The endpoints' methods that take time, each written once. A function here only starts its work.
It returns that as it gets it: a local would let a traceback keep the work going.

`Endpoint` makes a method of it that blocks, and `AsyncEndpoint` a coroutine, with the same signature and text.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any, TypeAlias, TypedDict, TypeVar

from ._buffers import Buffer, Buffers, Message
from ._common import BaseEndpoint, Method, Peer, Target
from ._folders import Patterns, selection
from ._lending import snapshot_calls
from ._native import Lent, Operation, Share, Source, Transfers, return_unsent
from ._transfer import Path, Progress, Transfer, TransferOptions
from ._typing import Unpack
from .errors import CallError

T = TypeVar("T")
Either: TypeAlias = BaseEndpoint[Any]
Calls: TypeAlias = Iterable[tuple[Target, Method, Message] | tuple[Target, Method, Message, bytes]]
"""A call's fourth part is its own metadata, which takes the place of the step's."""


class CallOptions(TypedDict, total=False):
    """The keyword arguments that every call takes."""

    timeout: float | None
    """In seconds."""
    fail_fast: bool | None
    """`False` waits for a suspect, and `True` not even for a restarting member. By default, as the endpoint says."""
    metadata: bytes | None
    """Reaches the handler as `request.metadata`, beside the request: a W3C `traceparent`, for instance."""
    server_identity: str | None
    """The SPIFFE ID or DNS name that the server's certificate must have. At any other it raises `Untrusted`."""


def _terms(
    timeout: float | None = None,
    fail_fast: bool | None = None,
    metadata: bytes | None = None,
    server_identity: str | None = None,
) -> tuple[float | None, bool | None, bytes | None, str | None]:
    return timeout, fail_fast, metadata, server_identity


def _transfer(
    self: Either,
    start: "Callable[[Transfers, float], Operation[T]]",
    progress: Callable[[Progress], object] | None = None,
    resume_for: float = 0,
    server_identity: str | None = None,
) -> Transfer[T]:
    transfers = self._transfers
    if server_identity is not None:
        transfers = transfers.with_server_identity(server_identity)
    return Transfer(partial(start, transfers), progress, resume_for)


def _start(native: Callable[..., T], options: CallOptions, *arguments: object) -> T:
    try:
        return native(*arguments, _terms(**options))
    except Exception:
        # An argument of the wrong type is refused before any message is looked at.
        return_unsent(arguments, was_tried=True)
        raise


@contextlib.contextmanager
def _returning_unsent(message: object) -> Iterator[None]:
    """For a push, as `_start` does for a call. A call cannot spare the time of a context manager."""
    try:
        yield
    except Exception:
        return_unsent(message, was_tried=True)
        raise


def _listed(calls: Iterable[T]) -> list[T]:
    """A generator may fill one buffer again for each call that it yields."""
    return list(calls) if isinstance(calls, list | tuple) else snapshot_calls(calls)


def call(
    self: Either, peer: Target, method: Method, request: Message = b"", **options: Unpack[CallOptions]
) -> "Operation[memoryview]":
    """The response, read-only, or a `CallError`, within `timeout` seconds: 2 by default, and at most."""
    return _start(self._native.call, options, peer, method, request)


def call_into(
    self: Either, peer: Peer, method: Method, request: Message, into: Buffers, **options: Unpack[CallOptions]
) -> "Operation[int]":
    """Like `call`, but the response is written straight to the start of `into`. Returns its length."""
    return _start(self._native.call_into, options, peer, method, request, into)


def step(
    self: Either, calls: Calls, **options: Unpack[CallOptions]
) -> "Operation[list[memoryview | CallError]]":
    """Makes all the calls at once. Each has its response or its error in the list: none stops another."""
    return _start(self._native.step, options, _listed(calls))


def arrivals(
    self: Either, calls: Calls, **options: Unpack[CallOptions]
) -> "Source[tuple[int, memoryview | CallError]]":
    """A step whose results come as they arrive, each with its index. Closing the generator cancels the rest."""
    return _start(self._native.arrivals, options, snapshot_calls(calls))


def quorum(
    self: Either, calls: Calls, needed: int, **options: Unpack[CallOptions]
) -> "Operation[dict[int, memoryview]]":
    """The first `needed` responses by index, or `NoQuorum` once they cannot come. The rest are cancelled."""
    return _start(self._native.quorum, options, _listed(calls), needed)


def step_into(
    self: Either, calls: Iterable[tuple[Peer, Method, Message, Buffers]], **options: Unpack[CallOptions]
) -> "Operation[list[int | CallError]]":
    """A step of `call_into`s. A buffer to fill may overlap only its own call's request."""
    return _start(self._native.step_into, options, _listed(calls))


def send(
    self: Either, peer: Peer, method: Method, message: Message, **options: Unpack[CallOptions]
) -> "Operation[None]":
    """Delivers a one-way message. Returns when its handler has started."""
    return _start(self._native.send, options, peer, method, message)


def stream(
    self: Either,
    peer: Peer,
    method: Method,
    request: Message = b"",
    *,
    silence: float | None = None,
    **options: Unpack[CallOptions],
) -> "Source[memoryview]":
    """What a generator yields, item by item. Closing this cancels that. It has no `timeout` by default.

    It outlasts a pause of either end, or an outage, of `silence` seconds. The default and the least is 0.9.
    """
    return _start(self._native.stream, options, peer, method, request, silence)


def long_call(
    self: Either,
    peer: Peer,
    method: Method,
    request: Message = b"",
    *,
    silence: float | None = None,
    **options: Unpack[CallOptions],
) -> "Operation[memoryview]":
    """The response of a `long_running` handler, however long it takes. Its options are those of `stream`."""
    return _start(self._native.long_call, options, peer, method, request, silence)


def connect(self: Either, peer: Peer, *, timeout: float | None = None) -> "Operation[None]":
    """Opens the session with `peer` now, so that the first call does not pay a round trip for it."""
    return self._native.connect(peer, timeout)


def drain(self: Either, timeout: float | None = None) -> "Operation[None]":
    """Refuses new streams until the others have ended, and then does the same for calls, with `Draining`.

    Generators see `request.draining`. Those that are left after `timeout` seconds are cancelled.
    """
    return self._native.drain(timeout)


def push(
    self: Either, peer: Peer, name: str, source: "Buffer | Lent", **options: Unpack[TransferOptions]
) -> Transfer[None]:
    """Puts a buffer of any size into the store of `peer`, in place of any object of that name."""

    def start(transfers: Transfers, resume_for: float) -> "Operation[None]":
        with _returning_unsent(source):
            return transfers.push(peer, name, source, resume_for)

    with _returning_unsent(source):
        return _transfer(self, start, **options)


def push_file(
    self: Either,
    peer: Peer,
    name: str,
    path: Path,
    *,
    as_is: bool = False,
    **options: Unpack[TransferOptions],
) -> Transfer[None]:
    """Like `push`, from a file. Doing it again after a failure sends only what is missing.

    A checkpoint's file that is cut short raises `IncompleteCheckpoint`, unless it is to go `as_is`.
    """
    return _transfer(self, lambda it, wait: it.push_file(peer, name, path, as_is, wait), **options)


def pull(self: Either, peer: Peer, name: str, **options: Unpack[TransferOptions]) -> Transfer[memoryview]:
    """Fetches an object of any size into memory."""
    return _transfer(self, lambda it, wait: it.pull(peer, name, wait), **options)


def pull_into(
    self: Either, peer: Peer, name: str, into: Buffer, **options: Unpack[TransferOptions]
) -> Transfer[int]:
    """Fetches an object to the start of `into`. Returns its length."""
    return _transfer(self, lambda it, wait: it.pull_into(peer, name, into, wait), **options)


def pull_file(
    self: Either,
    peer: Peer,
    name: str,
    path: Path,
    *,
    as_is: bool = False,
    **options: Unpack[TransferOptions],
) -> Transfer[None]:
    """Fetches an object into a file, which appears only once it is whole. Doing it again resumes.

    `as_is` is as for `push_file`.
    """
    return _transfer(self, lambda it, wait: it.pull_file(peer, name, path, as_is, wait), **options)


def push_folder(
    self: Either,
    peer: Peer,
    name: str,
    path: Path,
    *,
    version: str | None = None,
    exclude: Patterns = (),
    as_is: bool = False,
    **options: Unpack[TransferOptions],
) -> Transfer[None]:
    """Puts a folder into the one that `peer` serves. It appears once it is whole, and replaces nothing.

    With a `version` from `folder_id`, it takes nothing else. It leaves out what `exclude` matches, as lines of a
    `.gitignore` would. A half-saved checkpoint raises `IncompleteCheckpoint`, unless it is to go `as_is`.
    """
    wanted = selection(as_is, version, exclude)
    return _transfer(self, lambda it, wait: it.push_folder(peer, name, path, wanted, wait), **options)


def pull_folder(
    self: Either,
    peer: Peer,
    name: str,
    path: Path,
    *,
    version: str | None = None,
    exclude: Patterns = (),
    as_is: bool = False,
    **options: Unpack[TransferOptions],
) -> Transfer[Share]:
    """Fetches a folder, which appears once it is whole. Hosts that pull the same one at once serve each other.

    `version`, `exclude` and `as_is` are as for `push_folder`.
    """
    wanted = selection(as_is, version, exclude)
    return _transfer(self, lambda it, wait: it.pull_folder(peer, name, path, wanted, wait), **options)
