"""The part of the audit that runs whole programs: the commands, the Python package, the connectors and stock grpcio."""

import os
import random
import shutil
from collections import Counter
from pathlib import Path

import scenes
from promises import JUDGED_BY
from record import POOL_BYTES, Record
from rules import RULES, catches_doctored
from stage import Stage

HERE = Path(__file__).resolve().parent
SCENES = {name: scene.__doc__ for name, scene in scenes.SCENES.items()}


def play(name, seed, _seconds, out):
    memory, work = Path.cwd(), os.environ["AUDIT_WORK"]
    Path("record").mkdir()
    Path("pool").write_bytes(random.Random(seed).randbytes(POOL_BYTES))
    Path("keys").write_text(random.Random(seed).randbytes(32).hex() + "\n")
    os.environ.update(
        AUDIT_NODE="stage",
        AUDIT_RECORD=f"{memory}/record",
        AUDIT_POOL=f"{memory}/pool",
        AUDIT_COMMAND=f"{work}/build/release/lanebreak",
        LANEBREAK_KEY_FILE=f"{memory}/keys",
        PYTHONPATH=f"{HERE}:{work}/python",
    )
    try:
        scenes.SCENES[name](Stage(f"{seed} {name}"))
    finally:
        shutil.copytree("record", out, dirs_exist_ok=True)


def promises(rule, scene):
    return [promise for promise, pairs in JUDGED_BY.items() if (rule, scene) in pairs]


def judge(out):
    record, verdicts = Record.read(out), {}
    work = record.of(
        "push", "pull", "copy", "batch", "load", "ask", "step", "routed", "fan-out", "named", "attempt"
    )
    zero = min(it.begin for it in work + record.of("fault", "exit", "offer"))
    for rule, (function, _) in RULES.items():
        if judged := list(function(record)):
            passed = [it for it, complaint in judged if not complaint]
            complaints = [
                f"{it.node} {it.id} at {it.begin - zero:.2f} s: {complaint}"
                for it, complaint in judged
                if complaint
            ]
            samples = random.Random(0).sample(passed, min(len(passed), 12))
            verdicts[rule] = len(judged), complaints, catches_doctored(record, rule, samples)
    held = max((it.end - it.begin for it in record.of("held") if it.node == "machine"), default=0)
    facts = dict(
        sent=Counter(it.kind for it in work),
        succeeded=Counter(it.kind for it in work if it.ok),
        faults=Counter(it.how for it in record.of("fault") if it.how != "end")
        + Counter({"wrong piece": sum(it.wrong_pieces or 0 for it in work)}),
        figures=[f"a core was held up for at most {held:.2f} s", *(it.text for it in record.of("figure"))],
    )
    return facts, verdicts
