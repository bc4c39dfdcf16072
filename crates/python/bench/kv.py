"""Pulls of 64 MiB in 2,048 scattered pages: the vLLM connector, NIXL and Mooncake, in turn. See docs/vllm.md.

On the rack one host pulls from twelve, over and over. Meanwhile it reads 1 KB each millisecond in two ways: *shared*,
on the agent that pulls and from a host that it pulls from; and *apart*, between processes that do nothing else.
On loopback one process pulls from another. Every page is checked, before and after the timing.
No process is pinned: the peers' threads spin while they wait, and on six cores they lose half their rate.
"""

import argparse
import ctypes
import multiprocessing
import os
import random
import subprocess
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy
import rack
from kv_transports import TRANSPORTS

LAYERS, BLOCKS, PAGE_BYTES = 16, 128, 32_768
CLONE_NEWNET, CLONE_NEWNS = 0x4000_0000, 0x2_0000


class Host:
    """What a process does for the parent."""

    def isolate(self):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        self.mount_sysfs()

    def join(self, pid):
        assert ctypes.CDLL(None).setns(os.open(f"/proc/{pid}/ns/net", os.O_RDONLY), CLONE_NEWNET) == 0
        self.mount_sysfs()

    def mount_sysfs(self):
        """Transports look there for their devices."""
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        subprocess.run("mount --make-rprivate / && mount -t sysfs sysfs /sys", shell=True, check=True)

    def start(self, transport, ip, device, peers):
        # Every other block, in any order, so that no two pages adjoin.
        self.blocks = random.sample(range(0, 2 * BLOCKS * peers, 2), BLOCKS * peers)
        self.memory = numpy.full((LAYERS, 2 * BLOCKS * peers, PAGE_BYTES), 1, numpy.uint8)
        offered = self.blocks[:BLOCKS]
        pages = numpy.random.default_rng().bytes(LAYERS * BLOCKS * PAGE_BYTES)
        self.memory[:, offered] = numpy.frombuffer(pages, numpy.uint8).reshape(LAYERS, BLOCKS, -1)
        self.transport = TRANSPORTS[transport](ip, device, self.memory, offered)
        return self.transport.card, zlib.crc32(pages)

    def connect(self, sources):
        self.sums = [(self.blocks[n * BLOCKS :][:BLOCKS], crc) for n, (_, crc) in enumerate(sources)]
        self.reads = [self.transport.connect(card, self.sums[n][0]) for n, (card, _) in enumerate(sources)]
        for pull, read_small in self.reads:
            pull(), pull(), read_small()
        self.check()

    def hog_the_interpreter(self):
        def compute():
            while True:
                sum(range(1_000))

        threading.Thread(target=compute, daemon=True).start()

    def check(self):
        for blocks, crc in self.sums:
            assert zlib.crc32(self.memory.take(blocks, axis=1)) == crc
            self.memory[:, blocks] = 0

    def pull(self, seconds, with_small):
        began = time.monotonic()

        def keep_pulling(pull):
            pulls = 0
            while time.monotonic() < began + seconds:
                pull()
                pulls += 1
            return pulls, time.monotonic()

        with ThreadPoolExecutor(len(self.reads) + 1) as threads:
            small = threads.submit(self.read_small, seconds) if with_small else None
            pulls, ends = zip(*threads.map(keep_pulling, [pull for pull, _ in self.reads]), strict=True)
        self.check()
        return sum(pulls) * LAYERS * BLOCKS * PAGE_BYTES * 8e-9 / (
            max(ends) - began
        ), small and small.result()

    def read_small(self, seconds):
        end, delays_ms = time.monotonic() + seconds, []
        while time.monotonic() < end:
            delays_ms.append(1e3 * self.reads[0][1]())
            time.sleep(0.001)
        return "{:.2f} / {:.2f} ms of {}".format(*numpy.percentile(delays_ms, [50, 99]), len(delays_ms))


class Process:
    """A `Host` in a process of its own."""

    def __init__(self):
        self.pipe, far = multiprocessing.Pipe()
        self.process = multiprocessing.get_context("spawn").Process(target=obey, args=[far], daemon=True)
        self.process.start()
        far.close()

    def begin(self, *order):
        """Returns a function that waits for the result."""
        self.pipe.send(order)
        return self.pipe.recv


def obey(pipe):
    host = Host()
    try:
        while True:
            method, *arguments = pipe.recv()
            pipe.send(getattr(host, method)(*arguments))
    except EOFError:
        os._exit(0)


def on_loopback(transport, options):
    source, reader = Process(), Process()
    started = [host.begin("start", transport, "127.0.0.1", "lo", 1) for host in [source, reader]]
    reader.begin("connect", [wait() for wait in started][:1])()
    for host in [source, reader] if options.busy else []:
        host.begin("hog_the_interpreter")()
    return f"{reader.begin('pull', options.seconds, False)()[0]:5.1f} Gbit/s"


def on_the_rack(transport, options):
    hosts = [Process() for _ in range(options.senders + 2)]
    reader, aside = hosts[0], Process()
    for number, host in enumerate(hosts):
        host.begin("isolate")()
        rack.plug_in(number, host.process.pid, options.tcp or TRANSPORTS[transport].TCP)
    aside.begin("join", reader.process.pid)()

    def start(host, number, peers=1):
        return host.begin("start", transport, rack.address(number), "eth0", peers)

    started = [
        start(reader, 0, options.senders),
        start(aside, 0),
        *map(start, hosts[1:], range(1, len(hosts))),
    ]
    _, _, *sources, quiet_source = (wait() for wait in started)
    reader.begin("connect", sources)()
    aside.begin("connect", [quiet_source])()
    apart = aside.begin("read_small", options.seconds)
    gbps, shared = reader.begin("pull", options.seconds, True)()
    result = f"{gbps:5.2f} Gbit/s   1 KB, P50 / P99: shared {shared}, apart {apart()}"
    for number in range(len(hosts)):
        subprocess.run(["ip", "link", "del", f"host{number}"], check=True)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("where", choices=["rack", "loopback"])
    parser.add_argument("--only", nargs="+", choices=TRANSPORTS, default=list(TRANSPORTS))
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--senders", type=int, default=12)
    parser.add_argument("--tcp", help="options for each host's `ip route`, in place of the transport's")
    parser.add_argument("--busy", action="store_true", help="on loopback, a thread at each end wants the GIL")
    options = parser.parse_args()
    if len(os.listdir("/proc/sys/net/ipv4/conf")) > 3:
        parser.error("run this in a network namespace of its own: unshare -Urn")
    subprocess.run("ip link set lo up".split(), check=True)

    import lanebreak

    os.environ["KV_KEY"] = lanebreak.generate_key()
    for transport in options.only * options.runs:
        result = (on_the_rack if options.where == "rack" else on_loopback)(transport, options)
        print(f"{transport:10}{result}", flush=True)
        for child in multiprocessing.active_children():
            child.kill()
            child.join()


if __name__ == "__main__":
    main()
