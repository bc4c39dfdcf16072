"""grpcio's uploads to a server on threads, which has Lanebreak's interceptor or lacks it."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import grpc
from record import Item, check, now

from lanebreak.grpc import Interceptor
from nodes import length, listening, repeat_on_threads
from nodes.grpcio import OUTCOME, open_channel
from nodes.plans import Ask, Run

# grpcio's limit on a message is 4 MiB.
TOO_LONG_BYTES = 5_000_000
GAP_SECONDS = 0.02


def store(requests, context):
    with Run(dict(context.invocation_metadata())["plan"]) as run:
        for request in requests:
            run.receive(request)
        run.add(whole=True, finished=True)
        return bytes(run.responses[0])


def server(seed, address, is_guarded):
    handlers = {"store": grpc.stream_unary_rpc_method_handler(store)}
    server = grpc.server(
        ThreadPoolExecutor(32),
        handlers=[grpc.method_handlers_generic_handler("audit", handlers)],
        interceptors=[Interceptor()] * is_guarded,
    )
    server.add_insecure_port(address)
    server.start()
    listening()
    server.wait_for_termination()


def upload(channel, needs, is_guarded, rng):
    """To a server that has the interceptor, four in five are cut: by a long message, a deadline or a cancellation."""
    cut = rng.choice([None, "length", "length", "deadline", "cancel"]) if is_guarded else None
    sizes = [length(rng, 1, 500_000) for _ in range(rng.randint(1 if is_guarded else 2, 8))]
    if cut == "length":
        sizes[rng.randrange(len(sizes))] = TOO_LONG_BYTES
    moment = rng.uniform(0.005, GAP_SECONDS * len(sizes))
    plan = Item(
        up=sizes, down=[10], gap=GAP_SECONDS, ending="well", timeout=moment if cut == "deadline" else None
    )
    ask = Ask(plan, "grpc", needs, forbidden=cut == "length" or not is_guarded)

    def requests():
        for request in ask.requests:
            yield bytes(request)
            time.sleep(plan.gap)
        ask.add(finished=True)

    method = channel.stream_unary("/audit/store")
    call = method.future(requests(), timeout=plan.timeout, metadata=[("plan", ask.plan)])
    if cut == "cancel":
        time.sleep(moment)
        ask.add(cancelled=now())
        call.cancel()
    ending = "well"
    try:
        ask.receive(call.result())
        ask.end(ok=True)
    except grpc.FutureCancelledError:
        ask.end(ok=False, error="cancelled")
    except grpc.RpcError as error:
        status, outcome = error.code().name, dict(error.trailing_metadata() or ()).get(OUTCOME)
        timed_out = status == "DEADLINE_EXCEEDED"
        ask.end(
            ok=False,
            error=f"{status}: {error.details()}",
            status=status,
            outcome=outcome,
            timed_out=timed_out,
        )
        ending = [status, outcome, "lanebreak.grpc" in error.details()]
    if not is_guarded:
        expected = ["FAILED_PRECONDITION", "not-executed", True]
        check("unguarded", "an upload's status and outcome, and whether it names the cure", expected, ending)
    time.sleep(rng.uniform(0, 0.1))


def client(seed, address, needs, is_guarded):
    with open_channel(address) as channel:
        repeat_on_threads(seed, *[partial(upload, channel, needs, is_guarded)] * (6 if is_guarded else 1))
