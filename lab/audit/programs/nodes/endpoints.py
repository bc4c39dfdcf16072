"""Single cases of an endpoint in its process: its end, its rights, its memory and its timers. Each has a host of its own."""

import ctypes
import os
import re
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import sh
from record import check, content, note, now, within

import lanebreak
from nodes import listening

ECHO = {"echo": lambda it: it.body}
MB, NOBODY = 1_000_000, 65_534


def echoes(client, address, length=3 * MB):
    """Whether a short and a long message come back unchanged, or else the error."""
    try:
        return all(client.call(address, "echo", it) == it for it in (b"short", content("long", length)))
    except lanebreak.CallError as error:
        return str(error)


def metric(endpoint, name):
    return int(re.search(rf"^lanebreak_{name}_total (\d+)", endpoint.metrics(), re.M)[1])


def timed(act, *arguments):
    began = now()
    act(*arguments)
    return now() - began


def server(seed, address):
    clocks = {"clocks": lambda it: f"{now()} {it.time_left}".encode()}
    with lanebreak.Endpoint(address, ECHO | clocks):
        listening()
        signal.pause()


def closing(seed):
    slow = lanebreak.Endpoint("127.0.0.1:0", {"nap": lambda _: time.sleep(1.5)})
    client = lanebreak.Endpoint("127.0.0.1:7400")
    call = ThreadPoolExecutor().submit(client.call, slow.address, "nap", bytes(MB))
    time.sleep(0.3)
    client.close()
    for port in 7400, 7401:
        socket.socket(type=socket.SOCK_DGRAM).bind(("127.0.0.1", port))
    check("closing", "the end of a running call", "ClosedInFlight", type(call.exception(0.5)).__name__)


def unprivileged(seed):
    key, _ = lanebreak.generate_key(), content("long", 1)
    # Only root can open the pool and the record, so both are used once before.
    note("user", number=NOBODY)
    os.setuid(NOBODY)
    one, two = (lanebreak.Endpoint("127.0.0.1:0", ECHO, key=key) for _ in range(2))
    check("unprivileged", "calls between endpoints of the user nobody", True, echoes(one, two.address))


def hedges(seed):
    """The peer gets ever slower, so that every call is among the slowest and wants a hedge."""
    hedged = []
    peer = lanebreak.Endpoint("127.0.0.1:0", {"nap": lambda it: time.sleep(len(it.body) / 100_000)})
    backup, client = lanebreak.Endpoint("127.0.0.1:0", {"nap": hedged.append}), lanebreak.Endpoint()
    for nth in range(1_000):
        client.call((peer.address, backup.address), "nap", bytes(nth))
    within("hedges", "the hedges of 1,000 calls to a slow peer", 1, len(hedged), 40 + 40)


def memory(seed):
    def resident_mb():
        return int(re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[1]) / 1_000

    sink, client = lanebreak.Endpoint("127.0.0.1:0", {"drop": lambda _: None}), lanebreak.Endpoint()
    shard = content("shard", 60 * MB)
    before = resident_mb()
    for _ in range(3):
        client.step([(sink.address, "drop", shard)] * 2)
    within("memory", "the MB that shards took", 50, resident_mb() - before, 1_000)
    client.step([(sink.address, "drop", b"")] * 100)
    time.sleep(13)
    within("memory", "the MB still held after 13 idle seconds", -20, resident_mb() - before, 20)


def many_peers(seed, address, process):
    def threads_and_files():
        return [len(os.listdir(f"/proc/{process}/{it}")) for it in ("task", "fd")]

    def visit(count):
        for _ in range(count):
            with lanebreak.Endpoint() as client:
                client.call(address, "lanebreak.ping", bytes(20_000))

    visit(20)
    before = threads_and_files()
    visit(200)
    for what, old, new in zip(["threads", "files"], before, threads_and_files(), strict=True):
        check("peers", f"the {what} that 200 more peers add", 0, max(0, new - old))


def held_gil(seed, address):
    """`PyDLL` keeps the GIL while it calls, here for longer than a call may take."""
    client, shard = lanebreak.Endpoint(), content("shard", 8 * MB)
    call = ThreadPoolExecutor().submit(client.call, address, "echo", shard)
    time.sleep(0.05)
    check("gil", "that the call was still under way", False, call.done())
    ctypes.PyDLL(None).usleep(2_500_000)
    check("gil", "that it succeeded meanwhile", True, not call.exception() and call.result() == shard)


def clocks(seed, address):
    theirs, time_left = map(float, bytes(lanebreak.Endpoint().call(address, "clocks", timeout=1)).split())
    within("clocks", "the days by which the server's clock is ahead", 11, (theirs - now()) / 86_400, 12)
    within("clocks", "the seconds that its handler has, of one", 0.5, time_left, 1)
    check("clocks", "calls to it", True, echoes(lanebreak.Endpoint(), address))


def lookups(seed, address):
    """A shard takes 0.32 s of the server's link."""
    loader, asker, times = lanebreak.Cache([address]), lanebreak.Cache([address]), []
    loader.set(["shard"], [content("shard", 16 * MB)])
    loads = ThreadPoolExecutor().submit(lambda: all(all(loader.get(["shard"] * 2)) for _ in range(4)))
    while not loads.done():
        times.append(timed(lambda: check("lookups", "a lookup", [True], asker.exists(["shard"]))))
        time.sleep(0.01)
    check("lookups", "that every shard was loaded", True, loads.result())
    within("lookups", "the ms of the slowest lookup beside shards", 0, 1_000 * max(times), 100)


def late_server(seed, address, process):
    client = lanebreak.Endpoint()

    def late_call():
        os.kill(process, signal.SIGSTOP)
        threading.Timer(0.06, os.kill, [process, signal.SIGCONT]).start()
        client.call(address, "lanebreak.ping")
        time.sleep(0.07)

    for _ in range(100):
        client.call(address, "lanebreak.ping")
    for nth in range(30):
        if nth == 15:
            retries = metric(client, "retries_sent")
        late_call()
    check("late", "retries once a server has been late 15 times", 0, metric(client, "retries_sent") - retries)
    check("late", "changes of path", 0, metric(client, "paths_changed"))


def lost_packets(seed, address):
    """A thread that wakes late also makes a slow step, so only most of the losses must be cheap."""
    client = lanebreak.Endpoint()
    chain = "chain out { type filter hook input priority 0; udp sport 7400 numgen inc mod 100 == 99 counter drop; }"
    sh("nft -f -", f"table ip loss {{\n{chain}\n}}")
    times = [timed(client.step, [(address, "lanebreak.ping", b"")] * 8) for _ in range(4_000)]
    lost = int(re.search(rb"packets (\d+)", subprocess.check_output(["nft", "list", "ruleset"]))[1])
    within(
        "loss", "the steps of over 5 ms for each lost packet", 0, sum(it > 0.005 for it in times) / lost, 0.25
    )
