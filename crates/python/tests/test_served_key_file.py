"""A server whose key file lies in the folder that it serves."""

import pytest

import lanebreak


def test_the_key_file_is_neither_served_nor_replaced(tmp_path):
    key, served = lanebreak.generate_key(), tmp_path / "served"
    served.mkdir()
    (served / "cluster.key").write_text(key)
    (served / "notes").write_text("public")
    with (
        lanebreak.Endpoint("127.0.0.1:0", key_file=served / "cluster.key") as server,
        lanebreak.Endpoint(key=key) as client,
    ):
        server.serve_folder(served)
        with pytest.raises(lanebreak.TransferError, match="key file"):
            client.pull(server.address, "cluster.key")
        with pytest.raises(lanebreak.TransferError, match="key file"):
            client.push(server.address, "cluster.key", b"other keys")
        client.pull_folder(server.address, "", tmp_path / "copy")
    assert [path.name for path in (tmp_path / "copy").iterdir()] == ["notes"]
    assert (served / "cluster.key").read_text() == key
