"""Under gevent an `on_return` runs on the main thread, so a signal's handler can run within it."""

import pytest
from support import run_python

PROGRAM = """
from gevent import monkey; monkey.patch_all()
import signal, sys, threading, time
import lanebreak
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
sys.unraisablehook = lambda _: None
returned = threading.Event()
def on_return():
    returned.set()
    signal.raise_signal(signal.SIGTERM)
def read(_):
    return lanebreak.Lent(bytearray(10_000), on_return)
with lanebreak.Endpoint("127.0.0.1:0", {"read": read}) as it:
    while not returned.wait(0.1):
        it.step([(it.address, "read", b"")])
    for _ in range(50):
        time.sleep(0.01)
    print("it runs on")
"""


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug-an-exit-within-on-return-is-ignored"
)
def test_a_signal_whose_handler_exits_within_an_on_return_ends_the_program() -> None:
    if run_python(PROGRAM) == "it runs on\n":
        pytest.fail("the exit was ignored")
