"""Python's transfers: a server that is forked anew, a load of every kind of transfer, and single ones that stall."""

import asyncio
import os
import random
import signal
import time
from functools import partial

from record import Entry, check, content, digest, digest_of_file, now

import lanebreak
from nodes import length, listening, repeat_in_tasks
from nodes.cp import fresh

STALLED_BYTES = 16_000_000


def supervisor(seed, folder, in_folder, in_memory):
    """As a pre-fork server does, it only imports the package. On SIGUSR1 it kills its child and forks another."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    while True:
        if not (child := os.fork()):
            serve(seed, folder, in_folder, in_memory)
        signal.sigwait([signal.SIGUSR1])
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def serve(seed, folder, in_folder, in_memory):
    """Each run has another version of the object `own` in its memory."""
    store, own = lanebreak.MemoryStore(limit_bytes=1 << 28), content(str(os.getpid()), STALLED_BYTES)
    entry = Entry("push", name="own", needs=[], digest=digest(own))
    store.insert("own", own)
    entry.end(ok=True)
    with lanebreak.Endpoint(in_folder) as one, lanebreak.Endpoint(in_memory) as other:
        one.serve_folder(folder)
        other.serve_memory(store)
        listening()
        while True:
            time.sleep(1)


def once(seed, server, kind, name, stalls=False):
    """With `stalls`, the process stops itself as soon as bytes have moved."""
    data, stops = fresh(random.Random(seed), STALLED_BYTES), [signal.SIGSTOP] * stalls

    def progress(so_far):
        if so_far.done_bytes and stops:
            entry.add(claimed=now(), interrupted="SIGSTOP")
            os.kill(os.getpid(), stops.pop())

    with lanebreak.Endpoint() as endpoint:
        entry = Entry(
            kind, name=name, needs=server[:1], patient=True, digest=digest(data) if kind == "push" else None
        )
        try:
            if kind == "push":
                endpoint.push(server[1], name, data, progress=progress, resume_for=10)
            else:
                entry.add(digest=digest(endpoint.pull(server[1], name, progress=progress, resume_for=10)))
            entry.end(ok=True)
        except lanebreak.Error as error:
            entry.end(ok=False, error=repr(error))
        check(
            "fork",
            "what a child gets from its parent's endpoint",
            "ForkError",
            in_a_child(endpoint, server[1]),
        )


def in_a_child(endpoint, peer):
    if not (child := os.fork()):
        signal.alarm(5)
        try:
            endpoint.connect(peer)
        except lanebreak.errors.ForkError:
            os._exit(0)
        finally:
            os._exit(1)
    status = os.waitpid(child, 0)[1]
    return f"status {status}" if status else "ForkError"


async def transfer(endpoint, server, names, own_name, rng):
    name, how = (
        rng.choice([*names, own_name]),
        rng.choice(["push", "push", "push_file", "pull", "pull_into", "pull_file", "pull_file"]),
    )
    path = f"{own_name.replace('/', '-')}.{how}"
    patience, timeout = (
        rng.choice([0, 0, 10]),
        rng.uniform(0, 0.5) if name != own_name and rng.random() < 0.35 else None,
    )
    fields, buffer = dict(name=name, needs=server[:1], how=how, patient=patience > 0), None
    if how.startswith("push"):
        data = fresh(rng, rng.choice([0, 4_000_000, 4_000_000, length(rng, 1, 8_000_000)]))
        if how == "push_file":
            with open(path, "wb") as file:
                file.write(data)
        entry, place = Entry("push", digest=digest(data), **fields), [path if how == "push_file" else data]
    else:
        buffer = bytearray(8_000_000) if how == "pull_into" else None
        entry = Entry("pull", before=digest_of_file(path), **fields)
        place = {"pull": [], "pull_into": [buffer], "pull_file": [path]}[how]
    result = None
    try:
        async with asyncio.timeout(timeout):
            result = await getattr(endpoint, how)(server[1], name, *place, resume_for=patience)
        entry.end(ok=True)
    except lanebreak.Error as error:
        entry.end(ok=False, error=repr(error), absent=isinstance(error, lanebreak.errors.ObjectNotFound))
    except TimeoutError:
        entry.end(ok=False, error="cancelled", interrupted="cancelled")
    if how.startswith("pull"):

        def held():
            return digest_of_file(path) if how == "pull_file" else digest(buffer)

        entry.add(
            digest=held()
            if how == "pull_file"
            else digest(buffer[:result] if buffer and result is not None else result)
        )
        if result is None and how != "pull":
            at_the_end = held()
            await asyncio.sleep(0.5)
            check(
                "still",
                f"the destination of {how} {entry.id}, half a second after its end",
                at_the_end,
                held(),
            )
    await asyncio.sleep(rng.uniform(0, 0.2))


async def load(seed, server, names):
    async with lanebreak.AsyncEndpoint() as endpoint:
        own_names = [f"{os.environ['AUDIT_NODE']}/{number}" for number in range(4)]
        await repeat_in_tasks(seed, *[partial(transfer, endpoint, server, names, it) for it in own_names])
