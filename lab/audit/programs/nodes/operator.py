"""What an operator runs to see whether a server can be called."""

import os
import subprocess

from record import check, now

import lanebreak

# "In a quarter of a second", and the slack of any timer.
MISMATCH_SECONDS = 0.35


def probe(seed, address, subject, key, is_member):
    with lanebreak.Endpoint(key=key) as endpoint:
        began, found = now(), "admitted"
        try:
            endpoint.connect(address)
        except lanebreak.CallError as error:
            found = type(error).__name__
        seconds = now() - began
    check(subject, f"the holder of key {key[:6]}", "admitted" if is_member else "KeyMismatch", found)
    if found == "KeyMismatch":
        check("mismatch", f"that {seconds:.2f} s are soon enough", True, seconds < MISMATCH_SECONDS)


def doctor(seed, address, is_well):
    for command in ["ping", "doctor"] if is_well else ["doctor"]:
        done = subprocess.run([os.environ["AUDIT_COMMAND"], command, address])
        check("doctor", f"the status of {command}", int(not is_well), done.returncode)
