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

UNSEEN = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug-a-vouched-for-c-core-takes-cut-uploads-for-whole"
)


@pytest.mark.parametrize("is_guarded", [pytest.param(False, marks=UNSEEN), True])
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
        calls = [rig.call([1, 2], streams=True) for _ in range(20)]
        codes = {call.code() for call in calls}
        if not is_guarded and codes == {grpc.StatusCode.OK} and len(runs) == len(calls):
            pytest.fail("it was given uploads")
        for call in calls:
            if is_guarded:
                call.expect(grpc.StatusCode.OK)
            else:
                call.expect(grpc.StatusCode.FAILED_PRECONDITION, "not-executed")
    assert len(runs) == len(calls) * is_guarded
