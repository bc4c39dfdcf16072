"""What the nodes that are written in Python share. They use the package and the commands as any program would."""

import asyncio
import math
import os
import random
import sys
import threading
import time
import traceback

from record import note, now

NAP_SECONDS, HELD_SECONDS = 0.01, 0.03


def is_over():
    return os.path.exists("over")


def listening():
    print("listening", file=sys.stderr, flush=True)


def watch_for_holds(core=None):
    """Starts a thread that only sleeps, and records whenever it wakes late."""

    def sleep():
        if core is not None:
            os.sched_setaffinity(0, [core])
        woke = now()
        while True:
            due = woke + NAP_SECONDS
            time.sleep(NAP_SECONDS)
            if (woke := now()) > due + HELD_SECONDS:
                note("held", begin=due)

    threading.Thread(target=sleep, daemon=True).start()


def length(rng, least, most):
    """Each order of magnitude is as likely as any other."""
    return int(math.exp(rng.uniform(math.log(least), math.log(most))))


def repeat_on_threads(seed, *steps):
    """Each step has a thread, which calls it with a generator of random numbers until the load is over."""

    def repeat(step, rng):
        try:
            while not is_over():
                step(rng)
        except BaseException:
            traceback.print_exc()
            os._exit(1)

    threads = [
        threading.Thread(target=repeat, args=(step, random.Random(f"{seed} {n}")))
        for n, step in enumerate(steps)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


async def repeat_in_tasks(seed, *steps):
    async def repeat(step, rng):
        while not is_over():
            await step(rng)

    await asyncio.gather(*(repeat(step, random.Random(f"{seed} {n}")) for n, step in enumerate(steps)))
