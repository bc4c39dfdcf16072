"""Records when any core was not to be had, since that is not the product's doing."""

import os
import signal

from nodes import listening, watch_for_holds


def main(seed):
    for core in os.sched_getaffinity(0):
        watch_for_holds(core)
    listening()
    signal.pause()
