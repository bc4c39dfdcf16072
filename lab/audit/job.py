"""One job of `run`, in a process of its own:  job.py list PART | job.py play|judge PART/SCENE FOLDER SEED SECONDS

A part's `part.py` has `SCENES`, `play`, `judge` and `promises`. Its `judge` gives the counts and figures that describe a record, and for
each rule how many things it judged, its complaints, and whether it caught a doctored record.
"""

import gc
import importlib
import json
import os
import shutil
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
# A scene that takes this much longer than was asked has hung. The longest, `histories`, takes nearly 200 s.
SCENE_SECONDS = 240


def play(part, scene, out, seed, seconds):
    """The working folder is in memory, so that no real disk holds anybody up. The scene has a `/dev/shm` of its own too."""
    assert os.getpid() == 1, "start this through `run`, which gives it namespaces of its own"
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"{scene} has hung"))
    signal.alarm(SCENE_SECONDS + 2 * seconds)
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    memory = Path(os.environ["AUDIT_WORK"], "memory")
    memory.mkdir(exist_ok=True)
    for folder in memory, "/dev/shm":
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6g", "audit", folder], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.chdir(memory)
    part.play(scene, seed, seconds, out)


def judge(part, scene, out):
    gc.disable()
    facts, rules = part.judge(out)
    lines = [f"{rule}: {it}\n" for rule, (_, complaints, _) in rules.items() for it in complaints]
    (out / "complaints.txt").write_text("".join(lines))
    verdicts = {
        rule: dict(
            judged=judged,
            broken=len(complaints),
            examples=complaints[:: max(1, len(complaints) // 3)][:3],
            caught=caught,
            promises=part.promises(rule, scene),
        )
        for rule, (judged, complaints, caught) in rules.items()
    }
    counts = {name: it for name, it in facts.items() if isinstance(it, Counter)}
    (out / "verdict.json").write_text(
        json.dumps(dict(counts=counts, figures=facts["figures"], rules=verdicts))
    )


def main(verb, name, out=None, seed=0, seconds=0):
    folder, _, scene = name.partition("/")
    sys.path[0] = str(HERE / folder)
    part = importlib.import_module("part")
    if verb == "list":
        print(json.dumps(part.SCENES))
    elif verb == "play":
        play(part, scene, Path(out), int(seed), int(seconds))
    else:
        judge(part, scene, Path(out))


main(*sys.argv[1:])
