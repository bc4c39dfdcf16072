"""Single cases of what an operator watches: readiness, a service's members, slow steps, and the cost of an idle endpoint."""

import os
import queue
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from record import check, now, within

import lanebreak
from nodes import listening

ADMIN = "127.0.0.1:9400"
EXPRESS_THREADS = "lb-express|lb-watchdog"
# That one has to read the key file within a second of any change.
ALL_BUT_THE_KEYS = "(?!lb-keys)"
# "Within 0.5 s", and as long again for a thread that is late.
FOLLOW_SECONDS = 1.0


def result_of(call, *arguments, **options):
    try:
        return bytes(call(*arguments, **options)).decode()
    except lanebreak.CallError as error:
        return "not executed" if isinstance(error, lanebreak.NotExecuted) else "failed"


def readiness(seed):
    def expect(when, ready):
        statuses = []
        for page in "healthz", "readyz":
            try:
                statuses.append(
                    urllib.request.build_opener(urllib.request.ProxyHandler({}))
                    .open(f"http://{ADMIN}/{page}")
                    .status
                )
            except urllib.error.HTTPError as error:
                statuses.append(error.code)
        check("ready", f"/healthz and /readyz {when}", [200, ready], statuses)

    def in_background(*call):
        threading.Thread(target=result_of, args=call).start()

    gate = threading.Event()
    handlers = {
        "quick": lambda _: b"",
        "slow": lambda _: time.sleep(1),
        "gated": lambda _: gate.wait() and b"",
    }
    server, client = lanebreak.Endpoint("127.0.0.1:0", handlers, admin=ADMIN), lanebreak.Endpoint()
    expect("at the start", 200)
    server.set_ready(False)
    expect("after set_ready(False)", 503)
    server.set_ready(True)
    for _ in range(10):
        in_background(client.call, server.address, "slow")
        time.sleep(0.3)
        expect("while a handler is never idle, but finishes in time", 200)
    in_background(client.call, server.address, "gated")
    for _ in range(30):
        client.call(server.address, "quick")
        time.sleep(0.1)
    expect("while one handler is stuck and another is not", 503)
    gate.set()
    client.call(server.address, "gated")
    time.sleep(0.5)
    expect("once that handler answers again", 200)
    in_background(client.call, server.address, "slow")
    time.sleep(0.2)
    threading.Thread(target=server.drain).start()
    time.sleep(0.3)
    expect("during a drain", 503)


def members(seed):
    one, two = (
        lanebreak.Endpoint("127.0.0.1:0", {"who": lambda _, name=name: name}) for name in (b"one", b"two")
    )
    client, file = lanebreak.Endpoint(), Path("listed")
    service = lanebreak.Service([])

    def expect(when, answer):
        time.sleep(FOLLOW_SECONDS)
        check("members", f"the answer {when}", answer, result_of(client.call, service.any(), "who"))

    expect("of a service with no members", "not executed")
    file.write_text(one.address)
    service = lanebreak.Service("file:listed")
    expect("from a file with no last newline", "one")
    for what, contents in dict(empty=b"", garbled=b"\xff\xfe\0", portless=b"127.0.0.1\n").items():
        file.write_bytes(contents)
        expect(f"once the file is {what}", "one")
    file.unlink()
    expect("once the file is gone", "one")
    file.write_bytes(f"\ufeff# Saved by Notepad\r\n\r\n {two.address} , # the second\r\n".encode())
    expect("from a file that Windows saved", "two")


def slow_steps(seed):
    name = 'a "slow"\\\nmethod'
    quick = lanebreak.Endpoint("127.0.0.1:0", {"quick": lambda _: b""})
    slow = lanebreak.Endpoint("127.0.0.1:0", {name: lambda _: time.sleep(0.8)})
    client, reports = lanebreak.Endpoint(), queue.Queue()
    client.metrics()
    client.on_slow_step(0.5, reports.put)
    client.step([(quick.address, "quick", b""), (slow.address, name, b"")])
    found = [
        [it.peer, it.method, it.handler > 0.75, it.caller + it.network < 0.4]
        for it in reports.get(timeout=5).calls
    ]
    check(
        "slow",
        "the report of a slow step",
        [[quick.address, "quick", False, True], [slow.address, name, True, True]],
        found,
    )
    client.step((quick.address, f"method {nth}", b"") for nth in range(500))
    page = client.metrics()
    sample = re.compile(r'\w+(\{(\w+="([^"\\\n]|\\["\\n])*",?)*\})? \S+')
    check(
        "slow",
        "malformed metrics",
        [],
        [it for it in page.splitlines() if it[:1] not in "#" and not sample.fullmatch(it)],
    )
    check("slow", "that the odd name is escaped", True, r'method="a \"slow\"\\\nmethod"' in page)
    check(
        "slow",
        "that 500 methods have at most 65 labels",
        True,
        len(set(re.findall(r'method="(.*?)"[,}]', page))) <= 65,
    )


def echo(seed, address, polling):
    with lanebreak.Endpoint(address, {"echo": lambda it: it.body}, polling=polling):
        listening()
        threading.Event().wait()


def usage(process, act, seconds, threads=EXPRESS_THREADS):
    """Repeats `act` for that long. Gives how often it ran, how often those threads of `process` woke, and its share of a core."""

    def read():
        wakings = busy = 0
        for task in Path(f"/proc/{process}/task").iterdir():
            with suppress(OSError):
                busy += int((task / "schedstat").read_text().split()[0]) / 1e9
                if re.match(threads, (task / "comm").read_text()):
                    wakings += int(
                        re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", (task / "status").read_text())[1]
                    )
        return wakings, busy

    before, began, count = read(), now(), 0
    while now() < began + seconds:
        act()
        count += 1
    after = read()
    return count, after[0] - before[0], (after[1] - before[1]) / (now() - began)


def costs(seed, plain, polling):
    """Each server is an address and a process."""
    client, cores = lanebreak.Endpoint(), sorted(os.sched_getaffinity(0))

    def calling(server, gap):
        return lambda: (client.call(server[0], "lanebreak.ping"), time.sleep(gap))

    calling(plain, 0.1)()
    calls, wakings, _ = usage(plain[1], calling(plain, 0.1), 3)
    within("wakings", "the wakings for a lone call", 1, wakings / calls, 3)
    within(
        "polling",
        "the cores of a polling server with traffic",
        0.5,
        usage(polling[1], calling(polling, 0.005), 2)[2],
        3,
    )
    time.sleep(3)
    within(
        "polling",
        "the cores of a polling server with none",
        0,
        usage(polling[1], lambda: time.sleep(1), 1)[2],
        0.05,
    )
    within(
        "wakings", "the wakings of an idle server in 3 s", 0, usage(plain[1], lambda: time.sleep(1), 3)[1], 0
    )
    wakings = usage(plain[1], lambda: time.sleep(1), 6, ALL_BUT_THE_KEYS)[1]
    within("idle", "the wakings of its other threads too, but for the key file's", 0, wakings, 0)
    rivals = [
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for core in cores
    ]
    within(
        "polling",
        "the cores of a polling server with rivals",
        0,
        usage(polling[1], calling(polling, 0.005), 3)[2],
        0.25,
    )
    for rival in rivals:
        rival.kill()
