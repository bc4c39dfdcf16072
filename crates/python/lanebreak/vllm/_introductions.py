"""Whom a decoder may call. A client writes the parameters, so they must prove that a prefill engine listens there.

An introduction is the engine's host, with a voucher for its address under each key that the engine holds. It travels at
the end of `remote_engine_id`.
"""

import hmac
import json
import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import astuple, replace
from ipaddress import ip_address, ip_network

from .. import Endpoint, Settings
from ._offer import MAX_HOST_CHARACTERS, Engine

# Enough for an engine with thousands of keys.
MAX_VOUCHER_CHARACTERS = 1 << 18


class Introductions:
    def __init__(self, settings: Settings, prefill_hosts: Sequence[str] = ()) -> None:
        """`prefill_hosts` has the names, addresses and networks that a proxy may give as `remote_host`."""
        if not (isinstance(prefill_hosts, list | tuple) and all(isinstance(it, str) for it in prefill_hosts)):
            raise TypeError('prefill_hosts must be a list, such as ["prefill-0", "10.0.0.0/24"]')
        self._hosts = {host.lower() for host in prefill_hosts if "/" not in host}
        self._networks = [ip_network(host) for host in prefill_hosts if "/" in host]
        keys: Settings = {}
        if "key" in settings:
            keys["key"] = settings["key"]
        if "key_file" in settings:
            keys["key_file"] = settings["key_file"]
        if not keys and (path := os.environ.get("LANEBREAK_KEY_FILE")):
            # Named so, they are used though the environment has a certificate too.
            keys["key_file"] = path
        # It makes no call, and only follows the keys as the workers' endpoints do.
        self._endpoint = Endpoint("127.0.0.1:0", **keys)
        if not keys:
            self._endpoint.close()
            raise ValueError(
                "engines vouch for each other by a shared key, so set LANEBREAK_KEY_FILE beside certificates"
            )

    def introduce(self, engine: Engine, engine_id: str) -> str:
        return f"{engine_id}@{engine.host}@{'.'.join(self._vouchers(engine))}"

    def whom_to_call(self, named: Engine, introduction: object) -> Engine:
        """The engine that was introduced, at the host `named` if that is listed, and else at its own."""
        parts = introduction.rsplit("@", 2) if isinstance(introduction, str) else []
        if len(parts) != 3 or len(parts[1]) > MAX_HOST_CHARACTERS or len(parts[2]) > MAX_VOUCHER_CHARACTERS:
            raise ValueError("remote_engine_id introduces no engine of this version")
        engine, theirs = replace(named, host=parts[1]), parts[2].encode(errors="replace").split(b".")
        if not any(
            hmac.compare_digest(ours.encode(), it) for ours in self._vouchers(engine) for it in theirs
        ):
            raise ValueError("no key that this engine holds vouches for remote_engine_id and remote_port")
        if named == engine or self._is_listed(named.host):
            return named
        if engine.host in ("0.0.0.0", "::"):
            raise ValueError(
                "remote_host is not in prefill_hosts; list it there, or give the prefill engine its own address "
                "in VLLM_NIXL_SIDE_CHANNEL_HOST"
            )
        return engine

    def close(self) -> None:
        self._endpoint.close()

    def _is_listed(self, host: str) -> bool:
        with suppress(ValueError):
            if any(ip_address(host) in network for network in self._networks):
                return True
        return host.lower() in self._hosts

    def _vouchers(self, engine: Engine) -> list[str]:
        claim = json.dumps(["a prefill engine listens at", *astuple(engine)]).encode()
        return [voucher.hex() for voucher in self._endpoint._native.vouchers(claim)]
