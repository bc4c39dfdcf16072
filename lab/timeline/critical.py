"""A step's critical path: the way out and back of the calls whose answers were read last."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass

from kernel import Packet, Trace
from records import CALLER, Step

# Each phase begins where the one before it ends.
PHASES = ("request sent", "request arrived", "request read", "answer sent", "answer arrived", "answer read")
# Packets that are read within this of each other are served together.
ONE_READ_NS = 100_000


@dataclass
class Path:
    step: Step
    # By server, the end of each phase, from the step's issue.
    times: dict[int, list[int]]
    last_server: int
    causes: Counter[str]


def sends(trace: Trace, flow: tuple[int, int], since: int, until: int) -> list[Packet]:
    """Those that were sent and read between these times."""
    packets = trace.flows[flow]
    first, end = (bisect_left(packets, at, key=lambda packet: packet.sent) for at in (since, until))
    return [packet for packet in packets[first:end] if 0 < packet.read <= until]


def request_of(trace: Trace, step: Step, server: int) -> Packet | None:
    """Of the last sends that the server read before the handlers began, the one most like the requests in size."""
    share = step.shares[server]
    packets = sends(trace, (CALLER, server), step.issued, share.handled)
    last = [it for it in packets if it.read > max(packet.read for packet in packets) - ONE_READ_NS]
    return min(last, key=lambda it: abs(trace.payload(it) - share.request_bytes), default=None)


def follow(trace: Trace, step: Step) -> Path | None:
    """`None` if the trace lacks one of the step's packets."""
    ways: dict[int, tuple[Packet, Packet]] = {}
    for server, share in step.shares.items():
        out = request_of(trace, step, server)
        back = next(iter(sends(trace, (server, CALLER), share.handled, step.ended)), None)
        if not (out and back):
            return None
        ways[server] = out, back
    times = {
        server: [at - step.issued for it in packets for at in (it.sent, it.arrived, it.read)]
        for server, packets in ways.items()
    }
    last = max(times, key=lambda server: times[server][-1])
    out, back = ways[last]
    causes = Counter({"network: queued or in transit": out.arrived - out.sent + back.arrived - back.sent})
    for where, thread, since, until in (
        ("caller, out", out.sender, step.issued, out.sent),
        ("server", out.reader, out.arrived, out.read),
        ("server", back.sender, out.read, back.sent),
        ("caller, back", back.reader, back.arrived, back.read),
        ("caller, ending", back.reader, back.read, step.ended),
    ):
        causes.update({f"{where}: {cause}": ns for cause, ns in trace.explain(thread, since, until).items()})
    return Path(step, times, last, causes)
