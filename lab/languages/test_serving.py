"""What servers in C and Go must do that their own libraries cannot test alone."""

import fcntl
import os
import time
from pathlib import Path

import pytest
from hosts import Host, use_new_key

import lanebreak

SERVER = "127.0.0.1:7400"


@pytest.mark.parametrize("language", ["c", "go"])
def test_a_server_whose_log_is_full_still_follows_its_key_file(language: str, tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "log")
    with open(tmp_path / "log", "r+b", buffering=0) as log:
        log.write(bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        with Host(
            language, SERVER, ["sh", "-c", 'LANEBREAK_LOG=warn exec "$@" 2>"$0"', str(tmp_path / "log")]
        ):
            # That draws a warning within a second.
            (tmp_path / "cluster.key").unlink()
            time.sleep(2)
            use_new_key(tmp_path)
            until = time.monotonic() + 20
            with Host("rust", "127.0.0.1:0") as caller:
                while not caller.ask(f"call {SERVER} echo 4 4 1").startswith("ok"):
                    assert time.monotonic() < until


def test_the_context_of_a_one_way_message_does_not_end_with_its_senders_timeout() -> None:
    with Host("go", SERVER) as server, lanebreak.Endpoint() as endpoint:
        endpoint.send(SERVER, "outstay", b"")
        assert server.hear() == "<nil>"
