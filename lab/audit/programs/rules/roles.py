"""Rules for roles. An `attempt` is a call of any kind, and a `removal` lasts while its caller's key is out of a server's file."""

from record import Item

from rules import rule, setting
from rules.excuses import RECOVERY, held, is_disturbed

# "Within a second".
FOLLOW_SECONDS = 1.0


def running(**fields):
    return lambda record, it: record.add(
        Item(kind="admitted", call=it.id, begin=it.begin, role=it.role, **fields)
    )


def tell(it):
    return f"{it.way} of {it.method} by {it.role}"


def removals(record, attempt):
    return [it for it in record.of("removal") if it.caller == attempt.node and it.target in attempt.needs]


@rule("role.seen", setting(role="doctored"))
def seen(record):
    runs = record.by("call", "admitted")
    for it in record.of("attempt"):
        for run in runs[it.id]:
            yield it, run.role != it.role and f"{tell(it)}: its handler saw {run.role}"


@rule("role.forbidden", running(), setting(ok=True), setting(refused=False, needs=[]))
def forbidden(record):
    runs = record.by("call", "admitted")
    for it in record.of("attempt"):
        if not it.allowed:
            is_vague = not it.refused and not is_disturbed(record, it) and not removals(record, it)
            yield (
                it,
                (runs[it.id] or it.ok or is_vague)
                and f"{tell(it)} ran {len(runs[it.id])} times, and ended as {it.error}",
            )


@rule("role.expelled", running())
def expelled(record):
    runs = record.by("call", "admitted")
    for it in record.of("attempt"):
        for removal in removals(record, it):
            due = removal.begin + FOLLOW_SECONDS
            if due < it.end and it.begin < removal.end:
                late = [
                    run
                    for run in runs[it.id]
                    if due + held(record, it.needs, removal.begin, run.begin) < run.begin < removal.end
                ]
                yield (
                    it,
                    late
                    and f"{tell(it)} began {late[0].begin - removal.begin:.2f} s after its key was removed",
                )


@rule("role.needless", setting(ok=False))
def needless(record):
    for it in record.of("attempt"):
        is_out = any(
            each.begin < it.end and it.begin < each.end + FOLLOW_SECONDS + RECOVERY
            for each in removals(record, it)
        )
        if it.allowed and not is_out and not is_disturbed(record, it):
            yield it, not it.ok and f"{tell(it)} ended as {it.error}"
