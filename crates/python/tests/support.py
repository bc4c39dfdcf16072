"""Small helpers that the tests share."""

import random
import select
import subprocess
import sys
import textwrap
import time


def pattern(length, seed=0):
    """Bytes whose period is no multiple of any packet's or piece's length."""
    block = random.Random(f"{length} {seed}").randbytes(min(length, 100_003))
    return (block * (length // 100_003 + 1))[:length]


def eventually(happened):
    """Waits for something that another thread or process is about to do."""
    deadline = time.monotonic() + 20
    while not happened():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.002)


def becomes_readable(descriptor, seconds):
    """Not by `select`, which refuses a descriptor over 1023: on many cores, a cache's client has hundreds."""
    watch = select.poll()
    watch.register(descriptor, select.POLLIN)
    return any(events & select.POLLIN for _, events in watch.poll(seconds * 1000))


def counted(client, peer, name):
    return int(bytes(client.call(peer.address, "counted", name.encode())))


def can_resize(buffer):
    """Whether nothing holds an export of this bytearray."""
    try:
        buffer.append(0)
    except BufferError:
        return False
    buffer.pop()
    return True


def run_python(program, *arguments):
    """Runs a program in a fresh interpreter, which must end well and quietly. Returns what it printed."""
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", textwrap.dedent(program), *arguments]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stderr) == (0, ""), done
    return done.stdout
