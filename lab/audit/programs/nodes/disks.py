"""Single copies, for scenes that do something to a disk between them."""

import signal
import time
from pathlib import Path

from record import content

from nodes import repeat_on_threads
from nodes.cp import fresh, pull, push


def push_once(seed, server, name, size, **fields):
    """The same bytes for each run with that name."""
    push(*server, name, content(name, size), **fields).wait()


def pull_once(seed, server, name, to, **fields):
    pull(*server, name, to=Path(to), **fields).wait()


def within_a_second(seed, server):
    """A pull is stopped while its object is replaced twice, by versions of one length, all within a second of the clock."""

    def replace_twice(rng):
        size = 3_000_000
        time.sleep(1.02 - time.time() % 1)
        push(*server, "coarse", fresh(rng, size)).wait()
        slow = pull(*server, "coarse", "--link-gbps", "0.02")
        time.sleep(0.3)
        slow.signal(signal.SIGSTOP)
        for _ in range(2):
            push(*server, "coarse", fresh(rng, size)).wait()
        slow.process.send_signal(signal.SIGCONT)
        slow.wait()

    repeat_on_threads(seed, replace_twice)
