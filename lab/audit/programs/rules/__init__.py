"""The rules, by name. Each yields every entry that it judges, with a complaint or with something false.

Each comes with ways to doctor an entry that it has passed, and has to complain of every one of them.
"""

import os

RULES = {}


def rule(name, *doctors):
    def register(judge):
        RULES[name] = judge, doctors
        return judge

    return register


def setting(**fields):
    """A doctor that changes some fields."""
    return lambda record, entry: entry.update(fields)


def delaying(seconds):
    return lambda record, entry: entry.update(end=entry.end + seconds)


def catches_doctored(record, name, passed):
    """Whether each doctor can make the rule complain of one of these entries. Each try is in a copy of this process."""
    judge, doctors = RULES[name]

    def is_caught(doctor, entry):
        if not (child := os.fork()):
            try:
                doctor(record, entry)
                os._exit(0 if any(complaint and it is entry for it, complaint in judge(record)) else 1)
            finally:
                os._exit(1)
        return os.waitpid(child, 0)[1] == 0

    return bool(doctors) and all(any(is_caught(doctor, entry) for entry in passed) for doctor in doctors)


from rules import caches, connector, exchanges, folders, objects, pools, processes, quarters, roles, services  # noqa: E402, F401
