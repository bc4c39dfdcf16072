"""A small record, written by hand, in which every promise is kept and every rule has something to judge."""

from itertools import count

from record import Record
from rules.processes import SUBJECTS


def sample():
    lines, ids = [], count()

    def add(kind, begin, end, **fields):
        lines.append(dict(id=str(next(ids)), kind=kind, node="client", begin=begin, end=end) | fields)
        return lines[-1]["id"]

    def fault(how, target, begin, end):
        add("fault", begin, end, node="stage", how=how, target=target, since=begin + 0.01, until=end - 0.01)

    # Transfers. The server is killed at 20, and another is behind a blocked port.
    add("push", 1, 2, name="a", needs=["server"], digest="A", ok=True, had=10_000_000, resumed=10_000_000)
    add("pull", 3, 4, name="a", needs=["server"], digest="A", ok=True, is_owed=True)
    add("look", 5, 6, name="a", digest="A", after_power_loss=True, disk="served")
    fault("kill", "server", 20, 24)
    add("pull", 19, 21.9, name="a", needs=["server"], before="A", digest="A", ok=False, error="silent")
    fault("block", "blocked", 0, 100)
    add("push", 1, 32, name="b", needs=["blocked"], digest="B", ok=False, error="port 7401", must_name="7401")

    # A cache, which is restarted before it is used.
    fault("kill", "cache", 1, 2)
    add("steady", 5, 100)
    batch = dict(names=["key"], needs=["cache"], fits=[True], results=[True])
    add("batch", 10, 10.1, operation="set", stored=["V"], **batch)
    add("batch", 11, 11.1, operation="get", loaded=["V"], **batch)

    # The connector. Its prefill engine is cut off at 20.
    add(
        "load",
        2.1,
        2.5,
        offer=add("offer", 2, 2.6, node="prefill", digest="KV"),
        needs=["prefill"],
        started=2.1,
        ok=True,
        digest="KV",
    )
    fault("cut", "prefill", 20, 24)
    add(
        "load",
        19.9,
        22,
        offer=add("offer", 19.8, 22, node="prefill", digest="KW"),
        needs=["prefill"],
        started=19.9,
        ok=False,
    )

    # A stream that ends well, one that times out, and one that is cut off at 20.
    stream = dict(
        how="stream", needs=["handler"], sends=["up"], finished=True, ending="well", longest_wait=0.1
    )
    run = dict(node="handler", sends=["1", "2"], got=["up"], whole=True)
    add("ask", 1, 1.2, call="whole", timeout=1, got=["1", "2"], ok=True, bulk=True, is_quick=True, **stream)
    add("run", 1.01, 1.19, call="whole", finished=True, **run)
    add("ask", 3, 4.01, call="late", timeout=1, got=[], ok=False, timed_out=True, **stream)
    fault("cut", "handler", 20, 24)
    add("ask", 19, 21.9, call="cut", got=["1"], ok=False, outcome="unknown", **stream)
    add("run", 19.01, 21.9, call="cut", **run)
    add("step", 1, 1.1, needs=["store"], pages=300, failed=0, wrong=0)

    # A step through a service.
    add("listing", 0, 0, members=["member"])
    routed = add("routed", 5, 5.1, way="key", wanted=["key"], ok=True)
    lines[-1]["results"] = [f"member {routed}/0"]
    add("served", 5, 5, node="member", call=f"{routed}/0")

    # A step through a service that restarts by quarters.
    add("roster", 0, 0, owners={"key": "member"})
    fan_out = add("fan-out", 5, 5.1, way="key", wanted=["key"], outcomes=["ok"], errors=[None], ok=True)
    add("visit", 5, 5, node="member", call=f"{fan_out}/0")

    # A call to a name whose address is from a pool.
    add("listed", 0, 100, name="member")
    named = add("named", 5, 5.1, way="name", wanted="member", timeout=1, ok=True, giver="member")
    add("served", 5, 5, node="member", call=str(named))

    # A folder is published and pulled.
    add("version", 1, 1, digest="F")
    add("switch", 2, 2, digest="F")
    add("copy", 3, 4, name="latest", needs=["source"], owed=True, ok=True, digest="F")
    add("sight", 4, 4, name="latest", digest="F")

    # A role's call is allowed, another is forbidden, and then its key is removed.
    attempt = dict(needs=["guard"], role="router")
    add("admitted", 1, 1, call=add("attempt", 1, 1.1, allowed=True, ok=True, **attempt), role="router")
    add("attempt", 2, 2.1, allowed=False, ok=False, refused=True, **attempt)
    add("removal", 3, 9, target="guard", caller="client")
    add("attempt", 5, 5.3, allowed=True, ok=False, refused=True, **attempt)

    add("bound", 0, 0, target="cache", most_bytes=1 << 28)
    add("exit", 30, 30.1, node="stage", target="cache", asked="SIGTERM", status=0, peak_bytes=1 << 27)
    for subject in SUBJECTS:
        add("check", 1, 1, subject=subject, what="something", expected=0, found=0)
    return Record(lines)
