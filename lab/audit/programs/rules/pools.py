"""The rule for servers that share a pool of addresses. A `named` is a call, and a server's node has its host's name."""

from record import Item

from rules import rule


def served_by_a_stranger(record, call):
    record.add(Item(kind="served", call=str(call.id), node="stranger"))


@rule("pool.named", served_by_a_stranger)
def named(record):
    runs = record.by("call", "served")
    for call in record.of("named"):
        others = {it.node for it in runs[str(call.id)]} - {call.wanted}
        yield call, others and f"a call by {call.way} for {call.wanted} ran at {others}"
