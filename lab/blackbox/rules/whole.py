"""Whole: what is delivered is exactly what was sent, stays so, and is never seen on the wire."""

from collections import defaultdict

from .common import HANDLED


def whole_requests(record):
    yield from ((run, "nobody sent it") for run in record.stray_runs)
    for call in record.calls:
        # A gRPC handler starts before it has read its stream.
        for got in [event for event in (*call.runs, call.read) if event and event.digest is not None]:
            yield call, "the handler got other bytes" if got.digest != call.digest else None
        if call.cut_short:
            yield (
                call,
                None if call.cut_short.is_prefix else "the handler got other messages before the reset",
            )


def whole_responses(record):
    for call in record.calls:
        if call.outcome == "ok" and call.kind in HANDLED and call.kind != "one-way":
            yield (
                call,
                None if call.reply and call.reply.digest == call.end.digest else "not what the handler gave",
            )


def objects_are_whole(record):
    """A read gives a value written under that name. With one writer, that is the last success or a later attempt."""
    possible = defaultdict(set)
    # The cache has several writers, so a load may return what was stored at any time up to its own end.
    for call in sorted(
        record.calls, key=lambda call: call.end.t if call.kind == "load" and call.end else call.t
    ):
        if call.kind == "push" and call.outcome == "ok":
            possible[call.name] = {call.digest}
        elif call.kind in ("push", "store"):
            possible[call.name] = (possible[call.name] or {None}) | {call.digest}
        elif call.kind in ("pull", "load") and call.outcome in ("ok", "miss"):
            yield (
                call,
                None
                if call.end.digest in (possible[call.name] or {None})
                else "stale, lost or never written",
            )


def buffers_are_let_go(record):
    for call in record.calls:
        if call.touched:
            yield call, "its buffer changed after it ended" if call.touched.changed else None


def memory_stays_put(record):
    """A message that was delivered, or a lent buffer that was dropped."""
    for look in record.events["watched"]:
        yield look, "it changed" if look.changed else None


def payloads_are_sealed(record):
    for relayed in record.events["relayed"]:
        if {"plain", "sealed"} & set(relayed.counts):
            yield relayed, "payload was seen on the wire" if "plain" in relayed.counts else None
