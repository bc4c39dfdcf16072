"""The rule for servers that share a pool of addresses. A `named` is a call, and a server's node has its host's name."""

from record import Item

from rules import rule, setting
from rules.excuses import held

# A lookup that a silent name server has left hanging ends within a second, and `dns:` asks again within another.
SETTLE_SECONDS = 3


def served_by_a_stranger(record, call):
    record.add(Item(kind="served", call=str(call.id), node="stranger"))


@rule("pool.named", served_by_a_stranger, setting(giver="stranger"))
def named(record):
    runs = record.by("call", "served")
    for call in record.of("named"):
        others = {call.giver or call.wanted, *(it.node for it in runs[str(call.id)])} - {call.wanted}
        yield call, others and f"a call by {call.way} for {call.wanted} ran at {others}"


@rule("pool.needless", setting(ok=False))
def needless(record):
    """A server is `listed` while it is up under its name."""
    spells, outages = (
        record.by("name", "listed"),
        [it for it in record.of("fault") if it.target == "resolver"],
    )
    for call in record.of("named"):
        since = call.begin - SETTLE_SECONDS
        is_up = any(it.begin < since and call.end < it.end for it in spells[call.wanted])
        is_calm = is_up and not any(it.begin < call.end and since < it.end for it in outages)
        if is_calm and call.timeout >= 1 and held(record, [call.node, call.wanted], since, call.end) < 0.1:
            yield (
                call,
                not call.ok and f"a call by {call.way} failed, though {call.wanted} was well: {call.error}",
            )
