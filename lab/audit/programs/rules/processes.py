"""Rules for whole processes, and for the cases whose right result a node said in advance."""

import math

from rules import rule, setting
from rules.excuses import held

MIB = 1 << 20
# "About two seconds at most".
DRAIN_SECONDS = 3


@rule(
    "process.lives",
    setting(asked="nothing"),
    setting(asked="to finish", status=1),
    setting(asked="to finish", status=None),
)
def lives(record):
    for it in record.of("exit"):
        failed = it.asked == "nothing" or it.asked == "to finish" and it.status != 0
        yield (
            it,
            failed
            and f"{it.target} was asked {it.asked}, and "
            + ("did not end" if it.status is None else f"exited with {it.status}"),
        )


@rule("process.drains", setting(status=141), lambda record, it: it.update(end=it.end + 20))
def drains(record):
    """A drain waits for the streams that have begun, however long they last."""
    for it in record.of("exit"):
        if it.asked == "SIGTERM":
            idle = max(
                [it.begin]
                + [ask.end for ask in record.of("ask") if it.target in ask.needs and ask.begin < it.begin]
            )
            seconds = it.end - idle - held(record, [], idle, it.end)
            yield (
                it,
                (it.status != 0 or seconds > DRAIN_SECONDS)
                and f"{it.target} ended with {it.status}, {seconds:.1f} s after its work",
            )


@rule("process.memory", setting(peak_bytes=1 << 40))
def memory(record):
    bounds = {it.target: it.most_bytes for it in record.of("bound")}
    for it in record.of("exit"):
        if it.target in bounds and it.peak_bytes:
            yield (
                it,
                it.peak_bytes > bounds[it.target]
                and f"{it.target} took {it.peak_bytes // MIB} MiB of {bounds[it.target] // MIB}",
            )


@rule("process.hang", setting(end=math.inf))
def hang(record):
    """No client is killed, so each of its requests has to end."""
    for it in record.of("push", "pull", "copy", "batch", "load", "ask", "step", "attempt"):
        yield it, it.end == math.inf and f"this {it.kind} never ended"


def checks(subject):
    @rule(f"check.{subject}", setting(found="doctored"))
    def judge(record):
        for it in record.of("check"):
            if it.subject == subject:
                yield it, it.found != it.expected and f"{it.what}: {it.found}, and not {it.expected}"


SUBJECTS = """
    bystander confined still fork buffers placement eviction blocks metadata expelled followed mismatch doctor writer
    private unguarded refusal durable shared ready members slow wakings polling idle closing unprivileged hedges memory
    peers gil clocks lookups late loss wildcard families ports kernel fragments jumbo unvalidated
""".split()
for subject in SUBJECTS:
    checks(subject)
