"""A stock grpcio client, and a server with only Lanebreak's interceptor added. Messages are plain bytes."""

import asyncio
import contextlib
import select
import socket
import threading
import time
from functools import partial

import grpc
from record import check, now

from lanebreak.grpc import AsyncInterceptor
from nodes import is_over, listening, repeat_on_threads
from nodes.plans import FAILURE_CODE, REST_SECONDS, Ask, Run, draw

KINDS = {"unary_unary": (1, 1), "unary_stream": (1, 40), "stream_unary": (40, 1), "stream_stream": (25, 25)}
OUTCOME = "lanebreak-outcome"


async def respond(requests, context):
    metadata = dict(context.invocation_metadata())
    with Run(metadata["plan"]) as run:
        await asyncio.sleep(REST_SECONDS * (run.plan.rests == "up"))
        async for request in requests:
            run.receive(request)
        run.add(whole=True)
        await asyncio.sleep(run.plan.delay)
        for response in run.responses:
            await context.write(bytes(response))
            await asyncio.sleep(run.plan.gap)
        run.add(finished=True)
        if run.plan.ending == "status":
            await context.abort(grpc.StatusCode.FAILED_PRECONDITION, run.plan.id)
        if run.plan.ending == "oddly":
            # As when it passes on the status of a call of its own, to a server that is draining.
            await context.abort(
                grpc.StatusCode.UNAVAILABLE, "another is draining", ((OUTCOME, "not-executed"),)
            )
        context.set_trailing_metadata([("echo-bin", metadata["echo-bin"])])


async def server(seed, address):
    """On the wire every kind of call is the same, so one handler serves all four."""
    handlers = dict.fromkeys(KINDS, grpc.stream_stream_rpc_method_handler(respond))
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler("audit", handlers)], interceptors=[AsyncInterceptor()]
    )
    server.add_insecure_port(address)
    await server.start()
    listening()
    await server.wait_for_termination()


def call(channel, needs, rng):
    kind = rng.choice(list(KINDS))
    plan, echo = draw(rng, *KINDS[kind]), rng.randbytes(rng.randrange(200))
    is_too_long = rng.random() < 0.02
    ask = Ask(plan, "grpc", needs, forbidden=is_too_long)
    metadata = [("plan", ask.plan), ("echo-bin", echo)] + [("too-long", "x" * 2_000_000)] * is_too_long

    def requests():
        for request in ask.requests:
            yield bytes(request)
            time.sleep(plan.gap)
        ask.add(finished=True)

    if kind.startswith("unary"):
        ask.add(finished=True)
    method, argument = (
        getattr(channel, kind)(f"/audit/{kind}"),
        bytes(ask.requests[0]) if kind.startswith("unary") else requests(),
    )
    call = (method.future if kind.endswith("unary") else method)(
        argument, timeout=plan.timeout, metadata=metadata
    )
    giving_up = threading.Timer(
        plan.gives_up_after or 1000, lambda: (ask.add(cancelled=now()), call.cancel())
    )
    giving_up.start()
    try:
        for response in [call.result()] if kind.endswith("unary") else call:
            ask.receive(response)
            time.sleep(REST_SECONDS * (plan.rests == "down" and len(ask.got) == 1))
        ask.end(ok=True)
        check(
            "metadata",
            f"the trailer of {ask.id}",
            echo.hex(),
            dict(call.trailing_metadata()).get("echo-bin", b"?").hex(),
        )
    except grpc.FutureCancelledError:
        ask.end(ok=False, error="cancelled")
    except grpc.RpcError as error:
        status, outcome = error.code().name, dict(error.trailing_metadata() or ()).get(OUTCOME)
        is_handlers = error.code().value[0] == FAILURE_CODE and error.details() == plan.id
        ask.end(
            ok=False,
            error=f"{status}: {error.details()}",
            status=status,
            outcome=outcome,
            is_handlers=is_handlers,
            drops_items=kind.endswith("unary"),
            timed_out=status == "DEADLINE_EXCEEDED",
        )
    giving_up.cancel()
    time.sleep(rng.uniform(0, 0.1))


def say_nothing(seed, port):
    """Keeps a connection open, as a probe of a load balancer might."""

    def wait(rng):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as connection:
            readable = select.poll()
            readable.register(connection, select.POLLIN)
            while not is_over() and not (readable.poll(100) and not connection.recv(1000)):
                pass
        time.sleep(0.1)

    repeat_on_threads(seed, wait)


def client(seed, address, needs, threads):
    backoffs = [(f"grpc.{it}_reconnect_backoff_ms", 100) for it in ("initial", "max")]
    # The proxy is local, so an `http_proxy` of the environment must not come between.
    with grpc.insecure_channel(address, [*backoffs, ("grpc.enable_http_proxy", 0)]) as channel:
        grpc.channel_ready_future(channel).result(10)
        repeat_on_threads(seed, *[partial(call, channel, needs)] * threads)
