"""`confine.py CALL ACTION PROGRAM ARGUMENT...` runs a program in a sandbox that forbids one system call."""

import ctypes
import errno
import os
import platform
import resource
import struct
import sys

NUMBERS = {
    "x86_64": {"execve": 59, "splice": 275},
    "aarch64": {"execve": 221, "splice": 76},
}.get(platform.machine(), {})
ACTIONS = {"refuse": 0x0005_0000 | errno.EPERM, "kill": 0x8000_0000}
LOAD_NUMBER, JUMP_IF_EQUAL, RETURN, ALLOW = 0x20, 0x15, 0x06, 0x7FFF_0000
SET_NO_NEW_PRIVS, SET_SECCOMP, MODE_FILTER = 38, 22, 2


def forbid(call, action):
    steps = [
        (LOAD_NUMBER, 0, 0, 0),
        (JUMP_IF_EQUAL, 0, 1, NUMBERS[call]),
        (RETURN, 0, 0, ACTIONS[action]),
        (RETURN, 0, 0, ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = ctypes.create_string_buffer(struct.pack("HP", len(steps), ctypes.addressof(code)))
    for words in [
        (SET_NO_NEW_PRIVS, 1, 0, 0, 0),
        (SET_SECCOMP, MODE_FILTER, ctypes.addressof(program), 0, 0),
    ]:
        assert ctypes.CDLL(None).prctl(*map(ctypes.c_ulong, words)) == 0


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    forbid(*sys.argv[1:3])
    # Given a descriptor, this is `execveat`, which is allowed.
    os.execve(os.open(sys.argv[3], os.O_RDONLY), sys.argv[3:], os.environ)
