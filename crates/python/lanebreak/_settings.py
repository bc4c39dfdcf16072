"""The keyword arguments that every endpoint takes."""

import os
from collections.abc import Sequence
from typing import Literal, TypedDict


class Settings(TypedDict, total=False):
    """The defaults suit a service that shares its host. With no word about keys, LANEBREAK_KEY_FILE names them."""

    key: str
    """The cluster's key, or several on lines of their own."""
    key_file: str | os.PathLike[str]
    """A file of keys, from `lanebreak keygen`."""
    without_keys: bool
    """Anyone who can reach the port may call, and anyone on the path can read and forge."""
    polling: Literal["briefly", "forever", "yielding"]
    """How the express lane waits for work. All but the first keep a core busy."""
    mtu: int
    """The largest IP packet. By default the interface's, up to 1,500."""
    link_gbps: float
    """The link's rate. By default what the interface reports."""
    dscp: Sequence[int]
    """The DSCP for each priority, from 0 up to 7, which goes first."""
    memory_bytes: int
    """The memory for long messages that are arriving: 2 GiB by default. Calls being served may hold as much again."""
    handler_queue: int
    """How many requests may wait for a handler: 65,536 by default. More are refused."""
    aliases: Sequence[str]
    """Each IP:PORT at which callers reach this endpoint through a relay or a forwarded port."""
