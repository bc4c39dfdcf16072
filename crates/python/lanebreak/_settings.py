"""The keyword arguments that every endpoint takes."""

import os
from collections.abc import Sequence
from typing import Literal, TypedDict

from . import _native


class Settings(TypedDict, total=False):
    """The defaults suit a service that shares its host. With no word about keys, LANEBREAK_KEY_FILE names them.

    key            The cluster's key, or several on lines of their own. A role may stand before each.
    key_file       A file of keys, from `lanebreak keygen`. The endpoint follows its changes.
    without_keys   Anyone who can reach the port may call, and anyone on the path can read and forge.
    idempotent     The methods whose calls from here may run more than once, as a lookup may. No other is ever repeated.
    polling        How the express lane waits for work: "briefly". "busy" spends a spare core on quicker calls.
    mtu            The largest IP packet. By default, what the path carries.
    link_gbps      The link's rate. By default what the interface reports.
    dscp           The DSCP for each priority, from 0 up to 7, which goes first.
    memory_bytes   The memory for long messages that are arriving: 2 GiB. Calls being served may hold as much again.
    handler_queue  How many requests may wait for a handler: 65,536. More are refused.
    aliases        Each IP:PORT at which callers reach this endpoint through a relay or a forwarded port.
    allow          The methods that each role or identity may call, as in {"router": ["get"]}. All else is denied.
    admin          The IP:PORT at which to serve /metrics, /healthz and /readyz over HTTP.
    tcp            Also listens on TCP at its port, where callers whose UDP is blocked then send their packets.
    tcp_fallback   With False, its calls never go by TCP. They fail where UDP is blocked.

    With a certificate it takes no keys, and also listens on TCP at its port. These PEM files are followed as they are
    renewed. Each setting that is not given comes from LANEBREAK_CERTIFICATE and so on, unless only keys are given.

    certificate      Its own certificate, with any intermediate ones.
    private_key      That certificate's key.
    ca               The CAs whose certificates it accepts.
    crl              Their revocation lists.
    server_identity  The SPIFFE ID or DNS name that every server must have. By default, a call by name checks that name.
    shared_keys      While a fleet moves from keys: "call" with them, then only "accept" them, and then "refuse" them.
    """

    key: str
    key_file: str | os.PathLike[str]
    without_keys: bool
    idempotent: Sequence[str | int]
    polling: Literal["briefly", "busy", "forever", "yielding"]
    mtu: int
    link_gbps: float
    dscp: Sequence[int]
    memory_bytes: int
    handler_queue: int
    aliases: Sequence[str]
    allow: dict[str, list[str]]
    admin: str
    tcp: bool
    tcp_fallback: bool
    certificate: str | os.PathLike[str]
    private_key: str | os.PathLike[str]
    ca: str | os.PathLike[str]
    crl: str | os.PathLike[str]
    server_identity: str
    shared_keys: Literal["call", "accept", "refuse"]


def checked(settings: Settings) -> _native.Settings:
    for name in settings.keys() - Settings.__annotations__:
        raise TypeError(
            f"there is no setting {name!r}: the settings are {', '.join(Settings.__annotations__)}"
        )
    return _native.Settings(**settings)
