"""A step's critical path: the way out and back of the calls whose answers were read last."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass

from kernel import Packet, Trace
from records import CALLER, Step

# Each phase begins where the one before it ends.
PHASES = ("request sent", "request arrived", "request read", "answer sent", "answer arrived", "answer read")


@dataclass
class Path:
    step: Step
    # By server, the end of each phase, from the step's issue.
    times: dict[int, list[int]]
    last_server: int
    causes: Counter[str]


def carrier(trace: Trace, flow: tuple[int, int], size: int, since: int, until: int) -> Packet | None:
    """The send between these times that is most like `size` bytes with their framing."""
    packets = trace.flows[flow]
    first, end = (bisect_left(packets, at, key=lambda packet: packet.sent) for at in (since, until))
    fitting = (packet for packet in packets[first:end] if 0 < packet.read <= until)
    return min(fitting, key=lambda packet: abs(trace.payload(packet) - 1.03 * size - 50), default=None)


def follow(trace: Trace, step: Step) -> Path | None:
    """`None` if the trace lacks one of the step's packets."""
    ways: dict[int, tuple[Packet, Packet]] = {}
    for server, share in step.shares.items():
        out = carrier(trace, (CALLER, server), share.request_bytes, step.issued, share.handled)
        back = carrier(trace, (server, CALLER), share.response_bytes, share.handled, step.ended)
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
