"""Rules for the cache. A batch has a result, and a server in `needs`, for each of its keys. If it `moves`, that server may have changed."""

import math
from collections import defaultdict

from record import Item

from rules import delaying, rule, setting
from rules.excuses import SILENCE, SLACK, faults, held, took

# A server that is silent for this long is taken for dead, and a probe then has to find it.
TIMEOUT_SECONDS, PROBE_SECONDS = 0.3, 1.0


def parts(record, *operations):
    for batch in record.of("batch"):
        if batch.operation in operations and batch.results:
            digests = {"set": batch.stored, "get": batch.loaded}.get(batch.operation) or [None] * len(
                batch.names
            )
            for name, server, ok, fits, digest in zip(
                batch.names, batch.needs, batch.results, batch.fits, digests, strict=False
            ):
                yield Item(batch, name=name, needs=[server], ok=ok, fits=fits, digest=digest, batch=batch)


def loads(record):
    """Each key of each load, with the stores and deletes of that key that began before it ended."""
    writes = defaultdict(list)
    for it in parts(record, "set", "delete"):
        writes[it.name].append(it)
    for load in parts(record, "get"):
        yield load, [it for it in writes[load.name] if it.begin < load.end]


def is_calm(record, part):
    """Its server had no fault, and nothing else could have looked like its silence."""
    held_up = held(record, [part.node], part.begin - PROBE_SECONDS, part.end) > TIMEOUT_SECONDS / 2
    return not (held_up or part.moves) and all(
        it.how == "hangup" for it in faults(record, part, after=SILENCE)
    )


def load_an_ancient_value(record, batch):
    record.add(Item(batch, operation="set", stored=["ancient"] * 6, results=[True] * 6, begin=-2, end=-1))
    batch.update(loaded=["ancient"] * 6, results=[True] * 6)


@rule("cache.whole", setting(loaded=["torn"] * 6))
def whole(record):
    for load, writes in loads(record):
        if load.ok:
            yield (
                load.batch,
                load.digest not in [it.digest for it in writes]
                and f"{load.name} was {load.digest}, which nobody stored",
            )


@rule("cache.saved", load_an_ancient_value)
def saved(record):
    """A store that failed may happen at any time."""
    for load, writes in loads(record):
        newest = max((it.begin for it in writes if it.ok and it.end < load.begin), default=None)
        if load.ok and newest and (its := [it for it in writes if it.digest == load.digest]):
            yield (
                load.batch,
                all(it.ok and it.end < newest for it in its)
                and f"{load.name} had a value that was replaced or deleted",
            )


@rule("cache.restart", load_an_ancient_value)
def restart(record):
    for load, writes in loads(record):
        ends = [
            it
            for it in record.of("fault")
            if it.how in ("kill", "drain") and it.target in load.needs and it.end < load.begin
        ]
        if load.ok and ends and not load.moves and (its := [it for it in writes if it.digest == load.digest]):
            yield (
                load.batch,
                all(it.end < ends[-1].begin for it in its) and f"{load.name} outlasted its server",
            )


@rule("cache.needless", setting(results=[False] * 6))
def needless(record):
    for store in parts(record, "set"):
        if is_calm(record, store):
            yield (
                store.batch,
                not store.ok and f"{store.name} was not stored, though {store.needs[0]} was well",
            )
    yield from misses(record, lambda span: is_calm(record, span))


@rule("cache.kept", setting(results=[False] * 6))
def kept(record):
    """While a service is `steady`, its members stay, nothing fails, and some client is open."""

    def is_steady(span):
        is_within = any(it.begin < span.begin and span.end < it.end for it in record.of("steady"))
        return (
            is_within
            and held(record, [span.node], span.begin - PROBE_SECONDS, span.end) < TIMEOUT_SECONDS / 2
        )

    yield from misses(record, is_steady)


def misses(record, is_owed):
    """Judges each load that `is_owed` a hit, when it is taken to begin with the last store of its key."""
    for load, writes in loads(record):
        stores = [it for it in writes if it.operation == "set" and it.ok and it.end < load.begin]
        if stores and load.fits and is_owed(Item(load, begin=stores[-1].begin)):
            may_be_gone = any(
                (it.end if it.ok else it.end + SILENCE) > stores[-1].begin
                for it in writes
                if it.operation == "delete"
            )
            yield (
                load.batch,
                not (load.ok or may_be_gone)
                and f"{load.name} missed, though it was stored and {load.needs[0]} was well",
            )


@rule("cache.ends", delaying(10))
def ends(record):
    for it in record.of("batch"):
        if it.end < math.inf:
            yield it, (seconds := took(record, it)) > SILENCE + SLACK and f"it took {seconds:.2f} s"
