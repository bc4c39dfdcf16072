"""A host written with the Python package. It serves and calls on threads, and cancels calls under asyncio."""

import asyncio
import os
import random
import time

from buffers import is_wiped, joined, wipe, zeros
from common import HOST, IDS, POOL, address, digest, note, obey, payload, pick_peer

import lanebreak

OUTCOMES = {
    lanebreak.NotExecuted: "not_executed",
    lanebreak.Executed: "executed",
    lanebreak.OutcomeUnknown: "unknown",
}


def plan(id):
    rng = random.Random(id)
    behaviour = rng.choices(["answer", "slow", "fail", "hang"], [940, 30, 27, 3])[0]
    return behaviour, payload(rng), payload(rng)


def serve(request):
    id = int.from_bytes(request.body[:8])
    note("run", id=id, digest=digest(request.body))
    behaviour, _, response = plan(id)
    until = time.monotonic() + {"slow": 0.1, "hang": 3}.get(behaviour, 0)
    while time.monotonic() < until and not request.cancelled:
        time.sleep(0.005)
    if behaviour in ("fail", "hang"):
        note("stopped", id=id)
        raise ValueError("as planned")
    note("reply", id=id, digest=digest(response))
    return response


def begin(kind, rng, impatient=False):
    id, peer = next(IDS), pick_peer(rng)
    behaviour, body, response = plan(id)
    request = joined(id.to_bytes(8), body)
    size = max(len(request), len(response))
    note(
        "send",
        id=id,
        kind=kind,
        peer=peer,
        digest=digest(request),
        bytes=size,
        behaviour=behaviour,
        impatient=impatient,
    )
    return id, (address(peer), "serve", request)


def end(id, result):
    t = time.monotonic()
    if isinstance(result, Exception):
        outcome = next(name for kind, name in OUTCOMES.items() if isinstance(result, kind))
        note("end", id=id, t=t, outcome=outcome, reason=type(result).__name__)
    else:
        note("end", id=id, t=t, outcome="ok", digest=digest(result or b""))


def attempt(action, *arguments, **options):
    try:
        return action(*arguments, **options)
    except lanebreak.errors.CallError as error:
        return error


def call(rng):
    kind, action = ("one-way", endpoint.send) if rng.random() < 0.1 else ("call", endpoint.call)
    id, arguments = begin(kind, rng)
    end(id, attempt(action, *arguments))


def step(rng):
    ids, calls = zip(*(begin("step", rng) for _ in range(8)), strict=False)
    for id, result in zip(ids, endpoint.step(calls), strict=False):
        end(id, result)


def lend_buffers(id, request, into, make_call):
    """Once a call is over, its request is scribbled on, which no handler may see, and its response must stay put."""
    make_call()
    wipe(memoryview(request)[8:])
    before = digest(into)
    time.sleep(0.02)
    note("touched", id=id, changed=digest(into) != before)


def call_with_timeout(rng):
    id, arguments = begin("call", rng, impatient=True)
    into = zeros(len(plan(id)[2]))

    def make_call():
        timeout = 2 ** rng.uniform(-12, -3)
        note("timeout", id=id, seconds=timeout)
        result = attempt(endpoint.call_into, *arguments, into, timeout=timeout)
        end(id, result if isinstance(result, Exception) else memoryview(into)[:result])

    lend_buffers(id, arguments[2], into, make_call)


def call_and_cancel(rng):
    id, arguments = begin("call", rng, impatient=True)
    into = zeros(len(plan(id)[2]))

    async def make_call():
        try:
            length = await asyncio.wait_for(awaited.call_into(*arguments, into), 2 ** rng.uniform(-12, -3))
            end(id, memoryview(into)[:length])
        except lanebreak.errors.CallError as error:
            end(id, error)
        except TimeoutError:
            note("cancel", id=id)
            note("end", id=id, outcome="unknown", reason="TaskCancelled")

    lend_buffers(id, arguments[2], into, lambda: loop.run_until_complete(make_call()))


def copy(rng):
    peer, source = pick_peer(rng), POOL[rng.randrange(len(POOL)) :]
    name = f"{HOST}-at-{peer}"
    for kind, action, arguments in ("push", endpoint.push, [source]), ("pull", endpoint.pull, []):
        id = next(IDS)
        note("send", id=id, kind=kind, peer=peer, name=name, digest=digest(source), bytes=len(source))
        try:
            result = action(address(peer), name, *arguments)
            note("end", id=id, t=time.monotonic(), outcome="ok", digest=digest(result or b""))
        except lanebreak.errors.ObjectNotFound:
            note("end", id=id, outcome="miss")
        except (lanebreak.TransferError, lanebreak.errors.CallError) as error:
            note("end", id=id, outcome="failed", reason=type(error).__name__)
    time.sleep(rng.uniform(0, 2))


class Enough(Exception):
    pass


def copy_in_place(rng):
    """Transfers are often cancelled half way. Then the source is scribbled on, and the destination must stay put."""
    peer, source, into = pick_peer(rng), joined(POOL[rng.randrange(len(POOL)) :]), zeros(len(POOL))
    name, length = f"{HOST}-lent-to-{peer}", len(source)

    def give_up(_progress):
        raise Enough

    for kind, action, buffer in ("push", endpoint.push, source), ("pull", endpoint.pull_into, into):
        id, impatient = next(IDS), rng.random() < 0.4
        note(
            "send",
            id=id,
            kind=kind,
            peer=peer,
            name=name,
            digest=digest(source),
            bytes=length,
            impatient=impatient,
        )
        try:
            filled = action(address(peer), name, buffer, progress=give_up if impatient else None)
            note(
                "end", id=id, t=time.monotonic(), outcome="ok", digest=digest(memoryview(into)[: filled or 0])
            )
        except lanebreak.errors.ObjectNotFound:
            note("end", id=id, outcome="miss")
        except (lanebreak.TransferError, lanebreak.errors.CallError, Enough) as error:
            note("end", id=id, outcome="failed", reason=type(error).__name__)
        wipe(buffer)
        time.sleep(0.1)
        note("touched", id=id, changed=not is_wiped(buffer))
    time.sleep(rng.uniform(0, 1))


async def open_async_endpoint():
    return lanebreak.AsyncEndpoint(address(HOST, 17440), mtu=1500, fail_fast=False)


endpoint = lanebreak.Endpoint(
    address(HOST, 17400), {"serve": serve}, aliases=[address(HOST)], mtu=1500, fail_fast=False
)
endpoint.serve_folder(os.environ["AUDIT_FOLDER"])
loop = asyncio.new_event_loop()
awaited = loop.run_until_complete(open_async_endpoint())
loops = [call] * 6 + [step, call_with_timeout, call_with_timeout, call_and_cancel, copy, copy_in_place]
obey(loops, endpoint.drain)
