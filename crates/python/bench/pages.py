"""Scattered pages beside one buffer of the same length, pulled from another process, one call at a time.

    pip install '.[bench]' && python crates/python/bench/pages.py

Each end has a pool of four times the message, and every call takes another quarter of it, so that one buffer is no
warmer in the cache than the pages are. What describes the pages is made anew for each call, and is timed.
"""

import argparse
import multiprocessing
import statistics
import threading
import time

import numpy

import lanebreak

QUARTERS = 4
FORMS = {
    "one buffer": lambda pool, indices: pool[indices[0] : indices[-1] + 1],
    "Pages": lambda pool, indices: lanebreak.Pages(pool, pool.shape[1], indices),
    "a list": lambda pool, indices: [pool[index] for index in indices],
}


def pool_of(arguments, seed):
    shape = QUARTERS * arguments.pages, arguments.page_bytes
    return numpy.random.default_rng(seed).integers(0, 256, shape, numpy.uint8)


def quarters(arguments, form, seed):
    indices = numpy.arange(QUARTERS * arguments.pages)
    if form != "one buffer":
        numpy.random.default_rng(seed).shuffle(indices)
    return indices.reshape(QUARTERS, -1).tolist()


def serve(arguments, key, pipe):
    pool = pool_of(arguments, seed=1)

    def handler(form):
        indices = quarters(arguments, form, seed=1)
        return lambda request: lanebreak.Lent(FORMS[form](pool, indices[request.body[0]]))

    with lanebreak.Endpoint("127.0.0.1:0", {form: handler(form) for form in FORMS}, key=key) as server:
        pipe.send(server.address)
        threading.Event().wait()


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--pages", type=int, default=1_024)
    parser.add_argument("--page-bytes", type=int, default=32_768)
    parser.add_argument("--rounds", type=int, default=40)
    arguments = parser.parse_args()
    key, (ours, theirs) = lanebreak.generate_key(), multiprocessing.Pipe()
    multiprocessing.Process(target=serve, args=(arguments, key, theirs), daemon=True).start()
    server, pool, seconds = ours.recv(), pool_of(arguments, seed=2), {form: [] for form in FORMS}
    targets = {form: quarters(arguments, form, seed=2) for form in FORMS}

    with lanebreak.Endpoint("127.0.0.1:0", key=key) as client:

        def pull(form, quarter):
            began = time.perf_counter()
            client.call_into(server, form, bytes([quarter]), FORMS[form](pool, targets[form][quarter]))
            return time.perf_counter() - began

        original = pool_of(arguments, seed=1)
        for form in FORMS:
            pull(form, 0)
            assert (pool[targets[form][0]] == original[quarters(arguments, form, seed=1)[0]]).all(), form
        for _ in range(arguments.rounds):
            for form in FORMS:
                seconds[form] += [pull(form, quarter) for quarter in range(QUARTERS)]

    bits = 8 * arguments.pages * arguments.page_bytes
    rates = {form: bits / statistics.fmean(times) / 1e9 for form, times in seconds.items()}
    for form, rate in rates.items():
        print(f"{form:10} {rate:5.1f} Gbit/s {rate / rates['one buffer']:5.0%}")


if __name__ == "__main__":
    main()
