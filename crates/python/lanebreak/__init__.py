"""Lanebreak keeps short calls fast while large transfers flood the same hosts.

An `Endpoint`, or for asyncio an `AsyncEndpoint`, both calls and serves. Every call ends within two seconds, runs at
most once, and delivers its messages whole or not at all. `lanebreak.errors` has an exception for each way to fail.
"""

from . import _exit, errors  # noqa: F401
from ._asyncio import AsyncEndpoint, AsyncHandler
from ._blocking import Endpoint, Handler
from ._buffers import Buffer, Buffers, Message
from ._cache import Cache
from ._calls import CallOptions
from ._common import Method, Peer, Target
from ._folders import folder_id, folder_id_async
from ._native import (
    Choice,
    Lent,
    MemoryStore,
    Pages,
    Request,
    Service,
    Share,
    WithBackup,
    __version__,
    generate_key,
)
from ._settings import Settings
from ._slow_steps import CallTimes, SlowStep
from ._streams import long_running, streaming
from ._transfer import Progress, TransferOptions
from .errors import CallError, Error, Executed, NoQuorum, NotExecuted, OutcomeUnknown, Status, TransferError

__all__ = [
    "AsyncEndpoint",
    "AsyncHandler",
    "Buffer",
    "Buffers",
    "Cache",
    "CallError",
    "CallOptions",
    "CallTimes",
    "Choice",
    "Endpoint",
    "Error",
    "Executed",
    "Handler",
    "Lent",
    "MemoryStore",
    "Message",
    "Method",
    "NoQuorum",
    "NotExecuted",
    "OutcomeUnknown",
    "Pages",
    "Peer",
    "Progress",
    "Request",
    "Service",
    "Settings",
    "Share",
    "SlowStep",
    "Status",
    "Target",
    "TransferError",
    "TransferOptions",
    "WithBackup",
    "__version__",
    "errors",
    "folder_id",
    "folder_id_async",
    "generate_key",
    "long_running",
    "streaming",
]
