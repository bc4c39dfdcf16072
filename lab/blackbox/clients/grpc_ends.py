"""A stock grpcio client, or with `serve` the servers behind the proxies. No call has a deadline unless impatient."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from common import HOSTS, IDS, address, digest, note, obey, payload, pick_peer

from lanebreak.grpc import Interceptor

OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0)]


def plan(id):
    rng = random.Random(id)
    behaviour = rng.choices(["answer", "fail"], [97, 3])[0]
    return behaviour, *([bytes(payload(rng)) for _ in range(rng.choice([1, 1, 1, 12]))] for _ in range(2))


def serve(requests, context):
    id = int(dict(context.invocation_metadata())["id"])
    note("run", id=id)
    behaviour, expected, responses = plan(id)
    received = []
    try:
        for request in requests:
            received.append(request)
    except grpc.RpcError:
        note("cut_short", id=id, is_prefix=received == expected[: len(received)])
        raise
    note("read", id=id, digest=digest(*received))
    if behaviour == "fail":
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "as planned")
    note("reply", id=id, digest=digest(*responses))
    for response in responses:
        yield response
        time.sleep(0.01 * (len(responses) > 1))


def outcome_of(error):
    stated = dict(error.trailing_metadata() or ()).get("lanebreak-outcome", "unknown").replace("-", "_")
    by_code = {grpc.StatusCode.UNAVAILABLE: "not_executed", grpc.StatusCode.FAILED_PRECONDITION: "executed"}
    return by_code.get(error.code(), stated)


def call(rng):
    id, peer, impatient = next(IDS), pick_peer(rng), rng.random() < 0.15
    behaviour, requests, responses = plan(id)
    size = sum(map(len, requests + responses))
    note(
        "send",
        id=id,
        kind="grpc",
        peer=peer,
        digest=digest(*requests),
        bytes=size,
        behaviour=behaviour,
        impatient=impatient,
    )
    timeout = 2 ** rng.uniform(-10, -2) if impatient else None
    try:
        received = list(stubs[peer](iter(requests), timeout=timeout, metadata=[("id", str(id))]))
        note("end", id=id, t=time.monotonic(), outcome="ok", digest=digest(*received))
    except grpc.RpcError as error:
        note("end", id=id, outcome=outcome_of(error), reason=f"{error.code().name} ({error.details()})")


if sys.argv[1:] == ["serve"]:
    server = grpc.server(ThreadPoolExecutor(64), interceptors=[Interceptor()], options=OPTIONS)
    methods = {"Talk": grpc.stream_stream_rpc_method_handler(serve)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Audit", methods)])
    for host in range(HOSTS):
        server.add_insecure_port(address(host, 17410))
    server.start()
    obey([])
stubs = [
    grpc.insecure_channel(address(host, 17411), OPTIONS).stream_stream("/Audit/Talk") for host in range(HOSTS)
]
obey([call] * 16)
