"""Python clients of streams, long calls, plain calls and pages. A server is its node's name and its address."""

import asyncio
import contextlib
import random
import time
from functools import partial

from record import Entry, Item, content, now

import lanebreak
from nodes import is_over, repeat_in_tasks, repeat_on_threads
from nodes.handlers import PAGE_BYTES, PAGES
from nodes.plans import FAILURE_CODE, REST_SECONDS, Ask, draw

OUTCOMES = {
    lanebreak.NotExecuted: "not-executed",
    lanebreak.Executed: "executed",
    lanebreak.OutcomeUnknown: "unknown",
}


@contextlib.contextmanager
def asking(plan, how, server, method, **fields):
    """Gives the entry, and the arguments and keywords of the call."""
    ask = Ask(plan, how, server[:1], finished=True, drops_items=how != "stream", **fields)
    try:
        yield (
            ask,
            (server[1], method, ask.requests[0]),
            dict(timeout=plan.timeout, metadata=ask.plan.encode()),
        )
        ask.end(ok=True)
    except lanebreak.Error as error:
        outcome = next((name for base, name in OUTCOMES.items() if isinstance(error, base)), None)
        is_handlers = (getattr(error, "code", 0), getattr(error, "message", "")) == (FAILURE_CODE, plan.id)
        ask.end(
            ok=False,
            error=repr(error),
            outcome=outcome,
            is_handlers=is_handlers,
            timed_out=isinstance(error, TimeoutError),
        )
    except GaveUp:
        ask.end(ok=False, error="cancelled")


class GaveUp(Exception):
    pass


def on_a_thread(endpoint, servers, rng):
    how, server = rng.choice(["stream", "stream", "long_call"]), rng.choice(servers)
    plan, is_mistaken = draw(rng, 1, 40 if how == "stream" else 1), rng.random() < 0.05
    with asking(plan, how, server, "plain" if is_mistaken else "stream", forbidden=is_mistaken) as (
        ask,
        arguments,
        keywords,
    ):
        if how == "long_call":
            ask.receive(endpoint.long_call(*arguments, **keywords))
        else:
            began = now()
            with contextlib.closing(endpoint.stream(*arguments, **keywords)) as items:
                for item in items:
                    ask.receive(item)
                    time.sleep(REST_SECONDS * (plan.rests == "down" and len(ask.got) == 1))
                    if plan.gives_up_after and now() > began + plan.gives_up_after:
                        ask.add(cancelled=now())
                        raise GaveUp
    time.sleep(rng.uniform(0, 0.1))


def on_threads(seed, servers):
    with lanebreak.Endpoint() as endpoint:
        repeat_on_threads(seed, *[partial(on_a_thread, endpoint, servers)] * 12)


async def in_a_task(endpoint, servers, rng):
    """It waits for each item as a keep-alive loop does, and asks again after a wait that it gave up."""
    plan = Item(draw(rng, 1, 40), rests=None)
    with asking(plan, "stream", rng.choice(servers), "stream") as (ask, arguments, keywords):
        async with contextlib.aclosing(endpoint.stream(*arguments, **keywords)) as items:
            patience = plan.gives_up_after and plan.gives_up_after / 8
            while True:
                try:
                    ask.receive(await asyncio.wait_for(anext(items), patience))
                except StopAsyncIteration:
                    break
                except TimeoutError as error:
                    if isinstance(error, lanebreak.Error):
                        raise
                    ask.add(cancelled=now())
    await asyncio.sleep(rng.uniform(0, 0.1))


async def in_tasks(seed, servers):
    async with lanebreak.AsyncEndpoint() as endpoint:
        await repeat_in_tasks(seed, *[partial(in_a_task, endpoint, servers)] * 12)


def fixed(up, down, delay=0, timeout=None):
    return Item(up=[up], down=down, gap=0, delay=delay, timeout=timeout, ending="well")


async def bulk_streams(seed, server, streams, items, item_bytes):
    async def read(endpoint):
        with asking(fixed(1, [item_bytes] * items), "stream", server, "stream", bulk=True) as (
            ask,
            arguments,
            keywords,
        ):
            async with contextlib.aclosing(endpoint.stream(*arguments, **keywords)) as arriving:
                async for item in arriving:
                    ask.receive(item)
                    if is_over():
                        ask.add(cancelled=now())
                        raise GaveUp

    async with lanebreak.AsyncEndpoint() as endpoint:
        await asyncio.gather(*(read(endpoint) for _ in range(streams)))


async def at_a_rate(seed, per_second, start):
    """Starts a task at that rate, whatever has become of the others. What falls due in a pause is started after it."""
    rng, due = random.Random(seed), now()
    async with asyncio.TaskGroup() as tasks:
        while not is_over():
            tasks.create_task(start(rng))
            due += rng.uniform(0.5, 1.5) / per_second
            await asyncio.sleep(due - now())


async def calls(seed, server, per_second, up, down, delays, timeouts=None):
    """With `timeouts` it is an overload, of which no call need succeed."""

    async def call(rng):
        plan = fixed(up, [down], rng.uniform(*delays), timeouts and rng.uniform(*timeouts))
        with asking(plan, "call", server, "plain", overloads=bool(timeouts)) as (ask, arguments, keywords):
            ask.receive(await endpoint.call(*arguments, **keywords))

    async with lanebreak.AsyncEndpoint() as endpoint:
        await at_a_rate(seed, per_second, call)


async def fill_the_link(seed, server, at_once, up):
    """So many calls at a time. They take what the link has, and so always fit."""

    async def call(rng):
        with asking(fixed(up, [100]), "call", server, "plain") as (ask, arguments, keywords):
            ask.receive(await endpoint.call(*arguments, **keywords))

    async with lanebreak.AsyncEndpoint() as endpoint:
        await repeat_in_tasks(seed, *[call] * at_once)


async def pages(seed, servers, steps_per_second, step_pages):
    everything = bytes(content("pages", PAGE_BYTES * PAGES))

    async def step(rng):
        numbers = [rng.randrange(PAGES) for _ in range(step_pages)]
        entry = Entry("step", needs=[name for name, _ in servers], pages=step_pages)
        results = await endpoint.step((servers[it % len(servers)][1], "page", b"%d" % it) for it in numbers)
        errors = [it for it in results if isinstance(it, Exception)]
        entry.end(ok=not errors, failed=len(errors), error=repr(errors[:1]))

        def is_wrong(number, page):
            return len(page) != PAGE_BYTES or not everything.startswith(page, number * PAGE_BYTES)

        entry.add(
            wrong=sum(
                is_wrong(*it)
                for it in zip(numbers, results, strict=False)
                if not isinstance(it[1], Exception)
            )
        )

    async with lanebreak.AsyncEndpoint() as endpoint:
        await at_a_rate(seed, steps_per_second, step)
