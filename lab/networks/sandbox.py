"""Runs a command under a seccomp filter:  sandbox.py no-netlink|small-buffers COMMAND..."""

import ctypes
import errno
import os
import platform
import socket
import struct
import sys

SOCKET, SETSOCKOPT = {"x86_64": (41, 54), "aarch64": (198, 208)}[platform.machine()]
# The offsets of the call's number and of its first three arguments in `struct seccomp_data`.
NUMBER, FIRST, SECOND, THIRD = 0, 16, 24, 32
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
RETURN_ERRNO, ALLOW = 0x50000, 0x7FFF0000
PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 38, 22, 2

# A call whose words all match is not made, and gives the errno. An errno of 0 looks like success.
FILTERS = {
    "no-netlink": [({NUMBER: SOCKET, FIRST: socket.AF_NETLINK}, errno.EAFNOSUPPORT)],
    "small-buffers": [
        ({NUMBER: SETSOCKOPT, SECOND: socket.SOL_SOCKET, THIRD: option}, 0)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF)
    ],
}


def main(name: str, *command: str) -> None:
    code = []
    for words, error in FILTERS[name]:
        for index, (offset, value) in enumerate(words.items()):
            code += [(LOAD, 0, 0, offset), (JUMP_IF_EQUAL, 0, 2 * (len(words) - index) - 1, value)]
        code.append((RETURN, 0, 0, RETURN_ERRNO | error))
    code.append((RETURN, 0, 0, ALLOW))
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in code))
    prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
    assert prctl(PR_SET_NO_NEW_PRIVS, word(1), word(0), word(0), word(0)) == 0
    header = struct.pack("HP", len(code), ctypes.addressof(program))
    assert prctl(PR_SET_SECCOMP, word(SECCOMP_MODE_FILTER), header, word(0), word(0)) == 0
    os.execvp(command[0], command)


if __name__ == "__main__":
    main(*sys.argv[1:])
