"""Rules for the connector. An offer ends when its blocks are given back, and a load when every rank has reported it."""

from record import Item

from rules import delaying, rule, setting
from rules.excuses import held, is_disturbed, silences, took

# "About two seconds", and "at once", which takes a call and a step of each engine.
GIVE_UP_SECONDS, RELEASE_SECONDS = 3.0, 1.0


def loads(record):
    offers = {it.id: it for it in record.of("offer")}
    return [(it, offers[it.offer]) for it in record.of("load")]


def is_calm(record, load, offer):
    """From when it was offered, and for the two seconds after a fault in which the prefill host may be suspect."""
    return not is_disturbed(record, Item(load, begin=offer.begin - 1))


@rule("kv.right", setting(digest="torn"), setting(tampered="adapter"))
def right(record):
    for load, offer in loads(record):
        if load.ok:
            is_wrong = load.digest != offer.digest and not load.aborted
            yield (
                load,
                load.tampered
                and f"it loaded with another {load.tampered}"
                or is_wrong
                and "it loaded other bytes than were offered",
            )


@rule("kv.silence", delaying(10))
def silence(record):
    for load in record.of("load"):
        if load.started:
            for since, fault in silences(record, Item(load, begin=load.started)):
                seconds = took(record, load, since)
                yield (
                    load,
                    seconds > GIVE_UP_SECONDS
                    and f"it ended {seconds:.2f} s after the {fault.how} of the prefill engine",
                )


@rule("kv.needless", setting(ok=False))
def needless(record):
    """An offer that nobody claims within its lease is rightly lost."""
    for load, offer in loads(record):
        if (
            not (load.tampered or load.aborted)
            and load.begin < offer.begin + 1
            and is_calm(record, load, offer)
        ):
            yield load, not load.ok and f"it was recomputed, {load.end - offer.begin:.2f} s after its offer"


@rule("kv.released", lambda record, load: load.update(end=load.end - 1.5))
def released(record):
    for load, offer in loads(record):
        if (
            not load.tampered
            and load.begin < offer.begin + 1
            and is_calm(record, Item(load, end=load.end + RELEASE_SECONDS), offer)
        ):
            seconds = offer.end - load.end - held(record, [offer.node, load.node], load.end, offer.end)
            yield load, seconds > RELEASE_SECONDS and f"its blocks were held for {seconds:.2f} s more"
