"""Rules for copies of folders. A digest stands for every name and byte of a folder, and is `None` if there is no folder."""

import math

from record import Item

from rules import rule, setting
from rules.excuses import SILENCE, is_disturbed


def may_bring(record, copy):
    """The versions that it was given, or else each that `latest` may have led to while it ran."""
    if copy.versions is not None:
        return copy.versions
    switches = record.of("switch")
    untils = [it.end for it in switches[1:]] + [math.inf]
    return [
        it.digest
        for it, until in zip(switches, untils, strict=True)
        if it.begin < copy.end and until > copy.begin
    ]


@rule("folder.right", setting(digest="doctored"), setting(digest=None))
def right(record):
    for it in record.of("copy"):
        if it.ok:
            versions = may_bring(record, it)
            yield (
                it,
                it.digest not in versions and f"{it.name} is {it.digest}, and none of {versions}: {it.said}",
            )


@rule("folder.whole", setting(digest="doctored"))
def whole(record):
    """A copy that fails leaves what was there, or one whole version where there was nothing. Nobody sees anything else."""
    published = [it.digest for it in record.of("version")]
    for it in record.of("sight"):
        yield it, it.digest not in published and f"{it.name} was seen as {it.digest}, which is no version"
    for it in record.of("copy"):
        if it.ok is False or it.before:
            allowed = [it.before] if it.before else [None, *may_bring(record, it), *(it.rivals or ())]
            yield it, it.digest not in allowed and f"{it.name} was {it.before}, and is {it.digest}: {it.said}"


@rule("folder.needless", setting(ok=False, needs=[]))
def needless(record):
    """`cp` waits for a source that has once answered. So only an outage at its start excuses it, and no peer does.

    A pull whose source has changed may fail, if it says so.
    """
    for it in record.of("copy"):
        if it.source_changed and "changed while it was being sent" in (it.said or ""):
            continue
        start = Item(it, end=min(it.end, it.begin + SILENCE))
        if it.owed and (it.ok or not it.needs or not is_disturbed(record, start)):
            yield it, not it.ok and f"the copy to {it.name} failed: {it.said}"
