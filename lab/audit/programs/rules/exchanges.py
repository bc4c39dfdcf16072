"""Rules for calls, streams and gRPC calls. An *ask* is the client's entry, and a *run* its handler's."""

import math

from record import Item

from rules import delaying, rule, setting
from rules.excuses import RIDDEN_OUT, SILENCE, SLACK, faults, held, is_disturbed, silences, took

# "By seconds at worst".
LONGEST_WAIT_SECONDS = 10
# A generator on a thread is closed at its next `yield`.
YIELD_SECONDS = 0.1
# Less than a reader rests.
QUICK_SECONDS = 1.5


def asks(record):
    runs = record.by("call", "run")
    return [(it, runs[it.call]) for it in record.of("ask") if it.end < math.inf]


def pairs(record):
    return [(ask, runs[0]) for ask, runs in asks(record) if runs]


def its_run(**fields):
    return lambda record, ask: record.by("call", "run")[ask.call][0].update(fields)


def run_again(record, ask):
    record.add(Item(record.by("call", "run")[ask.call][0]))


def is_start(got, sent):
    return (got or []) == sent[: len(got or [])]


@rule("exchange.once", run_again)
def once(record):
    for ask, runs in asks(record):
        yield ask, len(runs) > 1 and f"its handler ran {len(runs)} times"


@rule(
    "exchange.outcome",
    setting(outcome="not-executed"),
    setting(status="UNAVAILABLE"),
    setting(call="another", ok=True),
)
def outcome(record):
    """If `proxy in` dies, the client's own library names the error."""
    for ask, runs in asks(record):
        is_ours = not any(it.target == "proxy-in" and it.how == "kill" for it in faults(record, ask, after=0))
        denies = ask.outcome == "not-executed" or ask.status == "UNAVAILABLE" and is_ours
        is_false = denies if runs else ask.ok or ask.outcome == "executed"
        yield (
            ask,
            is_false
            and f"its handler ran {len(runs)} times, and it ended {'well' if ask.ok else f'as {ask.outcome}: {ask.error}'}",
        )


@rule("exchange.order", setting(got=["torn"]), its_run(got=["torn"]))
def order(record):
    for ask, run in pairs(record):
        yield (
            ask,
            not (is_start(ask.got, run.sends) and is_start(run.got, ask.sends))
            and "what was read is not the start of what was sent",
        )


@rule(
    "exchange.complete",
    setting(got=[], drops_items=False),
    its_run(finished=None),
    setting(ending="status", ok=True),
)
def complete(record):
    for ask, run in pairs(record):
        if ask.ok or ask.is_handlers:
            has_all = ask.got == run.sends or ask.is_handlers and ask.drops_items
            is_whole = has_all and run.finished and ask.ending == ("well" if ask.ok else "status")
            yield (
                ask,
                not is_whole and f"it ended as if complete, with {len(ask.got)} of {len(run.sends)} items",
            )


@rule("exchange.upload", its_run(got=[]), setting(finished=None))
def upload(record):
    for ask, run in pairs(record):
        if run.whole and run.got is not None:
            met = (
                ", ".join(
                    f"{it.how} of {it.target}" for it in faults(record, Item(ask, end=run.end), after=0)
                )
                or "no fault"
            )
            is_cut = not ask.finished or run.got != ask.sends
            yield (
                ask,
                is_cut
                and f"{len(run.got)} of {len(ask.sends)} requests looked complete ({met}): {ask.error}",
            )


@rule("exchange.start", its_run(begin=1e12))
def start(record):
    """grpcio starts its handlers itself."""
    for ask, run in pairs(record):
        if ask.how != "grpc" and (timeout := ask.timeout or ask.how == "call" and SILENCE):
            late = run.begin - ask.begin - timeout - held(record, [ask.node, run.node], ask.begin, run.begin)
            yield ask, late > SLACK and f"its handler started {late:.2f} s after its deadline"


@rule("exchange.timeout", delaying(10))
def timeout(record):
    for ask, _ in asks(record):
        if not ask.rests and (timeout := ask.timeout or ask.how == "call" and SILENCE):
            yield (
                ask,
                (seconds := took(record, ask)) > timeout + SLACK
                and f"it took {seconds:.2f} s of {timeout:.2f}",
            )


@rule("exchange.silence", delaying(10))
def silence(record):
    for ask, _ in asks(record):
        for since, fault in silences(record, ask) if not ask.rests else ():
            seconds = took(record, ask, since)
            yield (
                ask,
                seconds > SILENCE + SLACK
                and f"it ended {seconds:.2f} s after the {fault.how} of {fault.target}: {ask.error}",
            )


@rule("exchange.dropped", lambda record, ask: its_run(end=ask.end + 20)(record, ask))
def dropped(record):
    """A stream's handler is dropped within two seconds of a cancellation or a cut, unless its own process has ended."""
    for ask, run in pairs(record):
        ends = [
            it for it in faults(record, Item(run, needs=[]), after=0) if it.how in ("kill", "drain", "end")
        ]
        moments = [since for since, fault in silences(record, ask) if fault.how == "cut"] + [ask.end] * bool(
            ask.cancelled
        )
        if (
            moments
            and ask.how != "call"
            and not (run.end == math.inf and ends and ends[0].begin < min(moments) + SILENCE + 0.5)
        ):
            seconds = took(record, run, max(min(moments), run.begin))
            yield (
                ask,
                seconds > SILENCE + SLACK + YIELD_SECONDS and f"its handler went on for {seconds:.2f} s",
            )


def is_out_of_time(ask):
    """A timeout may be told a little early, so that it is never late."""
    return (
        ask.timeout
        and not ask.ok
        and ask.end > ask.begin + (0.9 * ask.timeout - SLACK if ask.timed_out else ask.timeout)
    )


def drains_after_its_start(record, ask, runs):
    """A drain lets those in progress finish."""
    return [it for it in faults(record, ask) if it.how == "drain" and runs and runs[0].begin < it.begin]


@rule("exchange.reason", setting(timed_out=False))
def reason(record):
    """What ends at its timeout, with no fault about, says so."""
    for ask, runs in asks(record):
        is_handlers = ask.is_handlers or ask.ending == "oddly" and runs and runs[0].finished
        if not is_out_of_time(ask) or ask.cancelled or ask.forbidden or ask.overloads or is_handlers:
            continue
        if not is_disturbed(record, ask, ignoring=drains_after_its_start(record, ask, runs)):
            yield ask, not ask.timed_out and f"it ended at its timeout, as {ask.error}"


@rule("exchange.needless", setting(ok=False, is_handlers=False, ending="well", timeout=None))
def needless(record):
    """A plain call has no time to ride out a pause."""
    for ask, runs in asks(record):
        if ask.forbidden or ask.overloads or is_out_of_time(ask):
            continue
        drains = drains_after_its_start(record, ask, runs)
        if not is_disturbed(record, ask, pause=0 if ask.how == "call" else RIDDEN_OUT, ignoring=drains):
            as_planned = (
                ask.ok
                or ask.is_handlers
                or ask.cancelled
                or ask.ending == "oddly"
                and runs
                and runs[0].finished
            )
            yield (
                ask,
                not as_planned and f"this {ask.how} failed after {ask.end - ask.begin:.2f} s: {ask.error}",
            )


@rule("exchange.moves", setting(longest_wait=60))
def moves(record):
    for ask, _ in asks(record):
        if ask.bulk:
            yield (
                ask,
                ask.longest_wait > LONGEST_WAIT_SECONDS and f"it waited {ask.longest_wait:.1f} s for an item",
            )


@rule("exchange.apart", delaying(10))
def apart(record):
    """A few short items with no gaps take no time, whatever the readers of other calls do."""
    for ask, _ in asks(record):
        if ask.is_quick and all(
            it.how == "end" for it in faults(record, Item(ask, end=min(ask.end, ask.begin + QUICK_SECONDS)))
        ):
            seconds = ask.end - ask.begin - held(record, [ask.node, *ask.needs], ask.begin, ask.end)
            yield ask, seconds > QUICK_SECONDS and f"it took {seconds:.2f} s"


@rule("pages.whole", setting(wrong=1))
def pages_whole(record):
    for step in record.of("step"):
        yield step, step.wrong and f"{step.wrong} pages were wrong"


@rule("pages.needless", setting(failed=1))
def pages_needless(record):
    for step in record.of("step"):
        if not is_disturbed(record, step, pause=0.3):
            yield step, step.failed and f"{step.failed} of {step.pages} pages failed: {step.error}"
