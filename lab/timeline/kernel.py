"""What the kernel recorded of a run on the kernel rack: what each thread did when, and each short packet's way."""

import re
import subprocess
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

EVENT = re.compile(r" *(.*?) +(-?\d+)/(-?\d+) +\[(\d+)\] +(\d+)\.(\d+): +\w+:(\w+): (.*)")
SWITCH = re.compile(r"prev_pid=(\d+) .* prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKING = re.compile(r" pid=(\d+)")
PACKET = re.compile(r"dev=(\S+) skbaddr=(\S+) len=(\d+)")
READ = re.compile(r"address = (\w+), family = AF_INET protocol = (\w+), length = (\d+)")

# Ethernet, IP, and UDP or TCP with timestamps.
UDP_HEADERS, TCP_HEADERS = 42, 66
# The threads of Lanebreak and of the lab's TCP that move long messages.
BULK = {"lb-bulk", "peer"}
WORKER = "tokio-rt-worker"
KINDS = {WORKER: "a Tokio worker", "checker": "the lab's checker", "issuer": "the lab's issuer"}
RUNNING, SENDING, RUNNABLE, ASLEEP, BLOCKED = range(5)


@dataclass
class Packet:
    """One send of short calls, which the kernel carries whole."""

    sender: int
    length: int
    sent: int
    src: int = -1
    dst: int = -1
    arrived: int = 0
    read: int = 0
    reader: int = 0


class Trace:
    def __init__(self, path: Path, zero: int) -> None:
        # By thread: from when, in which state, and on which core or woken by which thread.
        self.states: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        # By core: from when it ran which thread.
        self.cores: dict[int, list[tuple[int, int]]] = defaultdict(list)
        self.names: dict[int, str] = {}
        self.process: dict[int, int] = {}
        self.reads: dict[int, list[tuple[int, int, str, int]]] = defaultdict(list)
        self.packets: list[Packet] = []
        self.is_tcp = False
        self._parse(path, zero)
        self.workers: dict[int, list[int]] = defaultdict(list)
        for thread in (thread for thread, name in self.names.items() if name == WORKER):
            self.workers[self.process[thread]].append(thread)
        self.host = self._hosts_of_processes()
        self.flows: dict[tuple[int, int], list[Packet]] = defaultdict(list)
        for packet in self.packets:
            # An interrupt also sends, under the name of whichever thread it finds.
            if packet.arrived and self.host.get(self.process[packet.sender]) == packet.src:
                self.flows[packet.src, packet.dst].append(packet)
        processes = {host: process for process, host in self.host.items()}
        for (_, dst), packets in self.flows.items():
            self._find_reads(packets, self.reads[processes.get(dst, -1)])

    def _parse(self, path: Path, zero: int) -> None:
        fields = "trace:comm,pid,tid,cpu,time,event,trace"
        perf = subprocess.Popen(
            ["perf", "script", "--ns", "-i", path, "-F", fields], stdout=subprocess.PIPE, text=True
        )
        under_way: dict[str, Packet] = {}
        for event in filter(None, map(EVENT.match, perf.stdout or [])):
            name, kind, text = event[1], event[7], event[8]
            thread, core, at = int(event[3]), int(event[4]), int(event[5] + event[6]) - zero
            self.names[thread], self.process[thread] = name, int(event[2])
            states = self.states[thread]
            if kind == "sched_switch" and (it := SWITCH.search(text)):
                state = {"R": RUNNABLE, "D": BLOCKED}.get(it[2][0], ASLEEP)
                self.states[int(it[1])].append((at, state, 0))
                self.states[int(it[4])].append((at, RUNNING, core))
                self.cores[core].append((at, int(it[4])))
            elif kind == "sched_waking" and (it := WAKING.search(text)):
                woken = self.states[int(it[1])]
                if woken and woken[-1][1] >= ASLEEP:
                    woken.append((at, RUNNABLE, thread))
            elif kind == "sock_send_length" and states and states[-1][1] == SENDING:
                states.append((at, RUNNING, core))
            elif kind == "sock_recv_length" and name not in BULK and (it := READ.search(text)):
                self.is_tcp |= it[2] == "IPPROTO_TCP"
                self.reads[int(event[2])].append((at, thread, it[1], int(it[3])))
            elif kind == "net_dev_queue" and (it := PACKET.search(text)):
                if it[1] == "eth0":
                    under_way.pop(it[2], None)
                    if thread and name not in BULK and int(it[3]) > TCP_HEADERS + 12:
                        under_way[it[2]] = Packet(thread, int(it[3]), at)
                        self.packets.append(under_way[it[2]])
                        states.append((at, SENDING, core))
                elif it[2] in under_way and it[1].startswith("host"):
                    under_way[it[2]].dst = int(it[1].removeprefix("host"))
            elif kind == "netif_receive_skb" and (it := PACKET.search(text)) and it[2] in under_way:
                under_way.pop(it[2]).arrived = at
        if perf.wait():
            raise OSError(f"perf cannot read {path}")

    def _hosts_of_processes(self) -> dict[int, int]:
        """A process is the host whose packets it is first to read, at their exact length."""
        reads = sorted((at, process, length) for process, it in self.reads.items() for at, _, _, length in it)
        votes: dict[int, Counter[int]] = defaultdict(Counter)
        for packet in self.packets[::5]:
            first = bisect_left(reads, (packet.arrived,))
            readers = (
                process for _, process, length in reads[first : first + 30] if length == self.payload(packet)
            )
            if packet.arrived and (process := next(readers, None)):
                votes[packet.dst][process] += 1
        hosts = {counts.most_common(1)[0][0]: host for host, counts in votes.items()}
        for packet in self.packets:
            packet.src = hosts.get(self.process[packet.sender], -1)
        return hosts

    def payload(self, packet: Packet) -> int:
        return packet.length - (TCP_HEADERS if self.is_tcp else UDP_HEADERS)

    def _find_reads(self, packets: list[Packet], reads: list[tuple[int, int, str, int]]) -> None:
        """A datagram is read whole. TCP joins sends, but has one socket for the flow."""
        sockets: Counter[str] = Counter()
        for packet in packets:
            first = bisect_left(reads, (packet.arrived,))
            for at, thread, socket, length in reads[first : first + 400]:
                if length == self.payload(packet):
                    packet.read, packet.reader = at, thread
                    sockets[socket] += 1
                    break
        if self.is_tcp and sockets:
            own = [read for read in reads if read[2] == sockets.most_common(1)[0][0]]
            for packet in packets:
                first = bisect_left(own, (packet.arrived,))
                packet.read, packet.reader = own[first][:2] if first < len(own) else (0, 0)

    def kind(self, thread: int) -> str:
        name = self.names.get(thread, "")
        if name in BULK:
            return "a bulk thread"
        if name.startswith("lb-"):
            return name
        return KINDS.get(name, "a busy loop" if name.startswith("busy") else "another program")

    def explain(self, thread: int, since: int, until: int) -> Counter[str]:
        """What kept `thread` from acting before `until`. Where it slept, the work was with the thread that woke it,
        or else with a worker of the same process that was awake."""
        causes: Counter[str] = Counter()
        process, waker = self.process[thread], 0
        while until > since:
            others = [waker] * (self.process.get(waker) == process) + self.workers[process]
            thread = next((it for it in [thread, *others] if self._state(it, until)[1] != ASLEEP), thread)
            at, state, other, core = self._state(thread, until)
            at, waker = max(at, since), other if state == RUNNABLE else 0
            if state == RUNNABLE:
                self._explain_core(core, at, until, causes)
            else:
                cause = {
                    RUNNING: "computing",
                    SENDING: "sending",
                    ASLEEP: "asleep",
                    BLOCKED: "on a kernel lock",
                }
                causes[cause[state]] += until - at
            until = at
        return causes

    def _state(self, thread: int, before: int) -> tuple[int, int, int, int]:
        """The thread's entry in `states` just before that time, and the core that it got next."""
        states = self.states[thread]
        index = bisect_left(states, (before,))
        return (
            *(states[index - 1] if index else (0, ASLEEP, 0)),
            states[index][2] if states[index : index + 1] else 0,
        )

    def _explain_core(self, core: int, since: int, until: int, causes: Counter[str]) -> None:
        turns = self.cores[core]
        for index in range(bisect_right(turns, (until,)) - 1, -1, -1):
            at, thread = max(turns[index][0], since), turns[index][1]
            causes[f"behind {self.kind(thread)}" if thread else "for an idle core to wake"] += until - at
            if (until := at) == since:
                break

    def core_shares(self, since: int, until: int) -> Counter[str]:
        """The time on cores, by the kind of thread and whether it is the caller's."""
        shares: Counter[str] = Counter()
        for turns in self.cores.values():
            within = turns[bisect_left(turns, (since,)) : bisect_left(turns, (until,))]
            for (at, thread), (end, _) in zip(within, within[1:], strict=False):
                if (host := self.host.get(self.process.get(thread, -1))) is not None:
                    shares[f"{'server' if host else 'caller'}: {self.kind(thread)}"] += end - at
        return shares
