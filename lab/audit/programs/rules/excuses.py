"""What is not blamed on the product: the faults that a promise allows for, and the lateness of the machine."""

# What "within two seconds" and "at its deadline" allow for a thread that wakes late.
SLACK = 0.1
SILENCE = 2.0
# A peer is served again within a second of its return.
RECOVERY = 1.0
RIDDEN_OUT = 0.9


def held(record, nodes, begin, end):
    """For how long, between those times, a sleeping thread of these nodes or of any core was late. That includes pauses."""
    total, reached = 0, begin
    for hold in record.of("held"):
        if hold.node in (*nodes, "machine") and hold.end > reached and hold.begin < end:
            total += min(hold.end, end) - max(hold.begin, reached)
            reached = min(hold.end, end)
    return total


def took(record, entry, since=None):
    """The time to its end, less that for which its own node was held up."""
    since = since or entry.begin
    return entry.end - since - held(record, [entry.node], since, entry.end)


def faults(record, entry, after=RECOVERY):
    """Those that befell its node, or one that it needs, while it lasted or just before."""
    nodes = (entry.node, *entry.needs)
    return [
        it
        for it in record.of("fault")
        if it.target in nodes and it.begin < entry.end and it.end + after > entry.begin
    ]


def is_disturbed(record, entry, pause=RIDDEN_OUT, restart=0, ignoring=()):
    """Whether it met more than 1% of loss, a pause of under `pause` seconds, or a restart within `restart` seconds."""
    borne = {"loss": 1e9, "hangup": 1e9, "pause": pause, "kill": restart, "drain": restart}
    for fault in faults(record, entry):
        seconds = (
            fault.end - fault.begin + held(record, [], fault.begin - 0.5, min(fault.end, entry.end) + 0.5)
        )
        if seconds >= borne.get(fault.how, 0) and fault not in ignoring:
            return True
    return held(record, [], entry.end - SILENCE, entry.end) > RIDDEN_OUT / 2


def silences(record, entry):
    """Each moment since which a node that it needs was surely silent for longer than the two seconds and their slack."""
    for fault in faults(record, entry, after=0):
        if fault.how in ("kill", "cut", "pause") and fault.since and fault.target in entry.needs:
            since = max(fault.since, entry.begin)
            if fault.until - since > SILENCE + 2 * SLACK and entry.end > since:
                yield since, fault
