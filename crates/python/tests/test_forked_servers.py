"""Transfers across the restart of a server whose supervisor forks it."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
from types import SimpleNamespace

import pytest
from conftest import own_address

# A supervisor that only imports Lanebreak. For each line of its input it forks a server, in place of the last.
SUPERVISOR = """
    import os, signal, sys, lanebreak
    address, child = sys.argv[1], None
    for line in sys.stdin:
        if child:
            os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
        if not (child := os.fork()):
            kind, what = line.split()
            with lanebreak.Endpoint(address) as endpoint:
                if kind == "folder":
                    endpoint.serve_folder(what)
                else:
                    store = lanebreak.MemoryStore(0)
                    store.insert("weights", what.encode() * 32_000_000)
                    endpoint.serve_memory(store)
                print("serving", flush=True)
                signal.pause()
    os.kill(child, signal.SIGKILL)
"""
# It stops its own process once the transfer has begun, and ends the transfer when it is continued.
# If the transfer was over before its first report, it exits with this status instead.
TOO_QUICK = 75
STALLING = """
    import os, signal, sys, lanebreak
    stops = [signal.SIGSTOP]

    def stall(progress):
        if progress.done_bytes and stops:
            if progress.done_bytes == progress.total_bytes:
                os._exit(75)
            os.kill(os.getpid(), stops.pop())

    with lanebreak.Endpoint(link_gbps=0.2) as endpoint:
        try:
            if sys.argv[2] == "pull":
                print(bytes(sorted(set(endpoint.pull(sys.argv[1], "weights", progress=stall, resume_for=20)))))
            else:
                endpoint.push(sys.argv[1], "weights", b"old" * 10_000_000, progress=stall, resume_for=20)
        except lanebreak.TransferError as error:
            print(type(error).__name__)
"""


@contextlib.contextmanager
def program(text, *arguments):
    command = [sys.executable, "-W", "ignore", "-c", textwrap.dedent(text), *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGCONT)


@pytest.fixture
def forked_server():
    with program(SUPERVISOR, address := own_address()) as supervisor:

        def restart(order):
            print(order, file=supervisor.stdin, flush=True)
            assert supervisor.stdout.readline() == "serving\n"

        yield SimpleNamespace(address=address, restart=restart)


def wait_until_stopped(process):
    state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    assert state.si_code == os.CLD_STOPPED


def test_a_pull_gets_one_version_though_its_server_is_forked_anew(forked_server):
    # `link_gbps` does not slow every pull, and one that is over shows nothing.
    for _ in range(20):
        forked_server.restart("memory A")
        with program(STALLING, forked_server.address, "pull") as puller:
            state = os.waitid(os.P_PID, puller.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if (state.si_code, state.si_status) == (os.CLD_EXITED, TOO_QUICK):
                continue
            assert state.si_code == os.CLD_STOPPED
            forked_server.restart("memory B")
            puller.send_signal(signal.SIGCONT)
            assert puller.stdout.read() == "b'B'\n"
            return
    pytest.fail("no pull was stopped half way")


def test_a_stalled_push_is_fenced_though_its_server_is_forked_anew(forked_server, client, tmp_path):
    forked_server.restart(f"folder {tmp_path}")
    client.push(forked_server.address, "another", b"any")
    with program(STALLING, forked_server.address, "push") as pusher:
        wait_until_stopped(pusher)
        forked_server.restart(f"folder {tmp_path}")
        client.push(forked_server.address, "weights", b"new")
        pusher.send_signal(signal.SIGCONT)
        said = pusher.stdout.read()
    assert ((tmp_path / "weights").read_bytes()[:3], said) == (b"new", "Superseded\n")
