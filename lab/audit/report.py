"""Prints the verdicts that `job.py` wrote: of each scene, each rule and each promise."""

import re
from collections import Counter, defaultdict
from pathlib import Path

PROMISE_LIST = Path(__file__).resolve().parents[2] / "docs/promise-list.md"


def listed(counts):
    return ", ".join(f"{count:,} {name}" for name, count in counts.items() if count) or "none"


def of_scene(verdict):
    if not verdict:
        return "    COULD NOT RUN"
    lines = [f"{name}: {listed(counts)}" for name, counts in verdict["counts"].items()] + verdict["figures"]
    for rule, it in verdict["rules"].items():
        if it["broken"]:
            lines.append(f"BROKEN {rule}, {it['broken']:,} of {it['judged']:,} ({' '.join(it['promises'])})")
            lines += [f"    {example[:300]}" for example in it["examples"]]
    return "\n".join(f"    {line}" for line in lines)


def of_all(scenes):
    """Returns whether any rule was broken."""
    by_rule, by_promise = defaultdict(list), defaultdict(dict)
    for scene, verdict in scenes.items():
        for rule, it in verdict["rules"].items():
            by_rule[scene.split("/")[0], rule].append(it)
            for promise in it["promises"]:
                by_promise[promise][f"{rule} in {scene}"] = it["broken"]
    print(f"\n{'Rule':40}{'judged':>11}{'broken':>8}  caught a doctored record")
    for (part, rule), verdicts in by_rule.items():
        judged, broken, caught = (sum(it[key] for it in verdicts) for key in ("judged", "broken", "caught"))
        print(f"{part:10}{rule:30}{judged:>11,}{broken or '':>8}  {'yes' if caught else 'NO'}")
    print()
    numbers = defaultdict(list)
    for number, text in re.findall(r"^\| (P\d+) \| (.*?) \|", PROMISE_LIST.read_text(), re.M):
        broken = [where for where, count in by_promise[number].items() if count]
        verdict = "BROKEN" if broken else "held" if by_promise[number] else "not judged"
        numbers[verdict].append(number)
        if by_promise[number]:
            print(f"{number:5}{verdict:7}{text if len(text) < 100 else text[:96] + '...'}")
        if broken:
            print(f"{'':12}by {', '.join(broken)}")
    print("\nNot judged by this run:", *numbers["not judged"])
    for name in "sent", "faults":
        total = sum((Counter(it["counts"].get(name)) for it in scenes.values()), Counter())
        print(f"In all, {name}: {listed(total)}")
    print("Promises:", listed({verdict: len(each) for verdict, each in numbers.items()}))
    return any(it["broken"] for verdicts in by_rule.values() for it in verdicts)
