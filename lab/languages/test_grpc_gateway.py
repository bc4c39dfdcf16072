"""grpcio behind a gateway in grpc-go, behind `proxy out`. The gateway's own library would report a cut upload."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import grpc
import pytest
from grpc_rig import NOWHERE as BACKEND
from grpc_rig import SERVER, STOCK, Actor, Rig

from lanebreak.grpc import Interceptor


@pytest.mark.parametrize("is_guarded", [False, True])
def test_grpcio_behind_a_gateway_is_given_uploads_only_with_the_interceptor(is_guarded: bool) -> None:
    runs = []

    def echo(requests: Iterator[bytes], context: object) -> Iterator[bytes]:
        runs.append(context)
        yield from requests

    methods: dict[str, Any] = {"Streaming": grpc.stream_stream_rpc_method_handler(echo)}
    handlers = [grpc.method_handlers_generic_handler("testbed.Cases", methods)]
    backend = grpc.server(ThreadPoolExecutor(4), handlers, [Interceptor()] * is_guarded)
    backend.add_insecure_port(BACKEND)
    backend.start()
    with ExitStack() as stack:
        stack.callback(lambda: backend.stop(0).wait())
        rig = Rig(stack, "proxies")
        rig.server.kill()
        Actor(stack, [*STOCK, "forward", SERVER, BACKEND])
        verdict = (
            (grpc.StatusCode.OK, "") if is_guarded else (grpc.StatusCode.FAILED_PRECONDITION, "not-executed")
        )
        for call in [rig.call([1, 2], streams=True) for _ in range(20)]:
            call.expect(*verdict)
    assert len(runs) == 20 * is_guarded
