"""Rules for transfers. A *read* is a pull that succeeded or found nothing, or a look at the server's own disk."""

import math

from record import Item

from rules import delaying, rule, setting
from rules.excuses import SILENCE, SLACK, faults, held, is_disturbed, silences, took

PIECE_BYTES = 2 << 20
# "About 30 s", "within about 1.5 s", and the time to start and end a process.
STALL_SECONDS, RESTART_SECONDS, PROCESS_SECONDS = 40, 1.0, 0.1
FORGOTTEN_SECONDS = 35


def reads(record):
    pushes = record.by("name", "push")
    for it in record.of("look", "pull"):
        if it.kind == "look" or (it.ok or it.absent) and not it.forbidden:
            yield it, None if it.absent else it.digest, pushes[it.name]


def newest_confirmed(pushes, read):
    return max((it for it in pushes if it.ok and it.end < read.begin), key=lambda it: it.begin, default=None)


def sources(pushes, read, digest):
    return [it for it in pushes if it.digest == digest and it.begin < read.end]


def read_an_older_push(**fields):
    def doctor(record, read):
        begin = newest_confirmed(record.by("name", "push")[read.name], read).begin
        record.add(
            Item(
                dict(id="older", kind="push", name=read.name, digest="older", begin=begin - 2, end=begin - 1),
                **fields,
            )
        )
        read.update(digest="older", absent=False)

    return doctor


@rule("object.whole", setting(digest="torn", absent=False))
def whole(record):
    for read, digest, pushes in reads(record):
        yield (
            read,
            digest
            and not sources(pushes, read, digest)
            and f"{read.name} was {digest}, which nobody had pushed",
        )


@rule("object.untouched", setting(digest="torn"))
def untouched(record):
    """A `cp` that is signalled may have got as far as its rename."""
    pushes = record.by("name", "push")
    for it in record.of("pull"):
        if it.ok is False and not it.forbidden:
            is_new = it.interrupted in ("SIGKILL", "SIGTERM") and sources(pushes[it.name], it, it.digest)
            yield (
                it,
                it.digest != it.before
                and not is_new
                and f"it failed ({it.error}), and left {it.digest} for {it.before}",
            )


@rule("object.saved", read_an_older_push(), setting(digest=None))
def saved(record):
    for read, digest, pushes in reads(record):
        if not read.after_power_loss and (newest := newest_confirmed(pushes, read)):
            its = sources(pushes, read, digest)
            is_older = digest is None or its and all(it.end < newest.begin for it in its)
            yield (
                read,
                is_older
                and f"{read.name} was {digest}, after push {newest.id} of {newest.digest} was confirmed",
            )


def claimed(record, push):
    """When it had surely begun at its server. A presumption counts only if no core was held up meanwhile."""
    is_sure = push.claimed and not (
        push.is_claim_presumed and held(record, [push.node], push.begin, push.claimed)
    )
    return push.claimed if is_sure else math.inf


@rule("object.fence", read_an_older_push(claimed=1e-9, end=1e12))
def fence(record):
    for read, digest, pushes in reads(record):
        if digest and (newest := newest_confirmed(pushes, read)):
            its = sources(pushes, read, digest)
            is_earlier = its and all(claimed(record, it) < newest.begin for it in its)
            yield read, is_earlier and f"push {its[0].id} replaced the later push {newest.id} of {read.name}"


@rule("object.durable", setting(digest=None), setting(digest="zeros"))
def durable(record):
    """In these scenes a name has only one version."""
    for read, digest, pushes in reads(record):
        if read.after_power_loss and (newest := newest_confirmed(pushes, read)):
            pulls = [
                it for it in record.of("pull") if it.saves and it.name == read.name and it.end < read.begin
            ]
            if read.disk != "pulled" or any(it.ok for it in pulls):
                yield (
                    read,
                    digest != newest.digest
                    and f"{read.name} was confirmed as {newest.digest}, and is {digest} on the disk",
                )


@rule("object.resumes", setting(resumed=0))
def resumes(record):
    for it in record.of("push"):
        if it.ok and (it.had or 0) > 2 * PIECE_BYTES and not is_disturbed(record, it):
            yield (
                it,
                it.resumed < it.had - PIECE_BYTES
                and f"{it.had} bytes had arrived, and only {it.resumed:.0f} were kept",
            )


@rule("object.silence", delaying(5))
def silence(record):
    """A pull that has all its bytes needs its peer no more, and may be in a slow sync."""
    for it in record.of("push", "pull"):
        if not it.patient and it.interrupted != "SIGSTOP" and not (it.ok and it.kind == "pull"):
            for since, fault in silences(record, it):
                seconds, most = took(record, it, since), SILENCE + SLACK + PROCESS_SECONDS * (not it.how)
                yield (
                    it,
                    seconds > most
                    and f"it ended {seconds:.2f} s after the {fault.how} of {fault.target}: {it.error}",
                )


@rule("object.stalled", delaying(60))
def stalled(record):
    for it in record.of("push", "pull"):
        if any(fault.how == "block" for fault in faults(record, it)):
            yield (
                it,
                not it.ok
                and it.end - it.begin > STALL_SECONDS
                and f"nothing got through, and it took {it.end - it.begin:.0f} s",
            )


@rule("object.needless", setting(ok=False, error="doctored", absent=False))
def needless(record):
    """A push may give way to a rival, and a pull whose object keeps changing may fail."""
    pushes = record.by("name", "push")
    for it in record.of("push", "pull"):
        if (
            it.ok is None
            or it.interrupted
            or it.forbidden
            or is_disturbed(record, it, restart=RESTART_SECONDS)
        ):
            continue
        others = [other for other in pushes[it.name] if other is not it and other.begin < it.end]
        has_rival = any(other.end + FORGOTTEN_SECONDS * (not other.ok) > it.begin for other in others)
        gave_way = has_rival and any(
            words in (it.error or "") for words in ("another push", "object changed")
        )
        yield it, not (it.ok or it.absent or gave_way) and f"this {it.kind} of {it.name} failed: {it.error}"
