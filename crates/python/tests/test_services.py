"""Services, from both kinds of endpoint and from the cache."""

import asyncio
import contextlib
import os
import threading
from pathlib import Path

import pytest

import lanebreak
from lanebreak import Service, errors


@pytest.fixture
def servers():
    def handlers(title):
        return {"who": lambda _: title, "count": lambda _: (yield from [title, title])}

    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(lanebreak.Endpoint("127.0.0.1:0", handlers(it))) for it in [b"a", b"b"]]


def key_of(service, owner):
    return next(key for key in map(str, range(1000)) if service.members_for(key, 1) == [owner])


def test_keys_are_placed_as_the_published_vectors_say():
    vectors = (Path(__file__).parents[3] / "docs/placement.txt").read_text("utf-8").splitlines()[2:]
    assert len(vectors) > 10
    for count, key, _, order in (vector.split("\t") for vector in vectors):
        service = Service([f"10.0.{n // 250}.{n % 250 + 1}:7400" for n in range(int(count))])
        assert service.members_for(key, 3) == service.members_for(key.encode(), 3) == order.split()


def test_every_kind_of_call_moves_away_from_a_draining_member(servers, client):
    def owner():
        """Of a new service, which has not yet learned to avoid it."""
        service = Service([server.address for server in servers])
        return service.by_key(key_of(service, servers[0].address)).or_next()

    servers[1].serve_memory(lanebreak.MemoryStore(1000))
    servers[0].drain()
    assert client.call(owner(), "who") == b"b"
    assert client.step([(owner(), "who", b""), (owner().with_backup(), "who", b"")]) == [b"b", b"b"]
    assert client.quorum([(owner(), "who", b"")], 1) == {0: b"b"}
    room = bytearray(1)
    assert client.step_into([(owner(), "who", bytearray(100_000), room)]) == [1] and room == b"b"
    assert list(client.stream(owner(), "count")) == [b"b", b"b"]
    client.push(owner(), "object", b"contents")
    assert client.pull(owner(), "object") == b"contents"


def test_an_asyncio_call_by_key_waits_for_a_successor_and_can_be_cancelled(servers):
    async def main():
        service, lent = Service([servers[0].address]), bytearray(100_000)
        async with lanebreak.AsyncEndpoint("127.0.0.1:0") as client:
            waiting = asyncio.create_task(client.call(service.by_key("key"), "who"))
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(client.call_into(service.by_key("key"), "who", lent, lent), 0.1)
            lent.clear()  # This raises if the call still has the buffer.
            assert not waiting.done()
            service.set_members([servers[1].address])
            assert await waiting == b"b"

    servers[0].drain()
    asyncio.run(main())


def test_mistakes_are_named(client, tmp_path):
    with pytest.raises(errors.Unresolved, match="not executed.*has no members"):
        client.call(Service([]).any(), "who")
    with pytest.raises(errors.SetupError, match="HOST:PORT"):
        Service("dns:kv")
    with pytest.raises(errors.SetupError, match="list of members"):
        Service(f"file:{tmp_path}/missing")
    with pytest.raises(TypeError, match="a key is a str or bytes"):
        Service([]).by_key(7)
    with pytest.raises(TypeError, match="backup"):
        client.send(Service([]).any().with_backup(), "who", b"")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_child_of_fork_cannot_use_its_parents_service():
    service = Service([])
    if (child := os.fork()) == 0:
        try:
            service.any()
        except errors.ForkError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


def test_a_cache_follows_its_service_and_places_keys_as_a_list_does(start_cache):
    addresses, keys = [start_cache("16MiB").address for _ in range(3)], list(map(str, range(100)))
    service = Service([])
    with lanebreak.Cache(service, timeout=2) as cache, lanebreak.Cache(addresses[:2], timeout=2) as listed:
        assert cache.set(["key"], [b"value"]) == [False] and not cache.clear()
        assert all(listed.set(keys, [key.encode() for key in keys]))
        service.set_members(addresses[:2])
        assert cache.get(keys) == [key.encode() for key in keys]
        service.set_members(addresses)
        stayed = [cache.server_of(key) != addresses[2] for key in keys]
        assert cache.exists(keys) == stayed and not all(stayed)


def test_a_service_is_called_as_a_role():
    first, router = (f"{role} {lanebreak.generate_key()}" for role in ["first", "router"])
    with (
        lanebreak.Endpoint("127.0.0.1:0", {"who": lambda it: it.role.encode()}, key=router) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=f"{first}\n{router}") as client,
    ):
        service = Service([])
        client.call_as("router", service)
        service.set_members([server.address])
        assert client.call(service.any(), "who") == b"router"


def test_a_service_that_only_the_endpoint_keeps_does_not_lose_its_role():
    keys = "\n".join(f"{role} {lanebreak.generate_key()}" for role in ["admin", "reader"])
    with (
        lanebreak.Endpoint("127.0.0.1:0", {"who": lambda it: it.role.encode()}, key=keys) as server,
        lanebreak.Endpoint("127.0.0.1:0", key=keys) as client,
    ):
        client.call_as("reader", Service([server.address]))
        assert {bytes(client.call(server.address, "who")) for _ in range(100)} == {b"reader"}


def test_threads_and_tasks_hear_of_each_change_of_the_members():
    async def follow(service):
        changes = service.changes_async()
        assert await anext(changes) == ["127.0.0.1:3"]
        asyncio.get_running_loop().call_later(0.01, service.set_members, [])
        assert await anext(changes) == []

    service = Service(["127.0.0.1:1"])
    changes = service.changes()
    assert next(changes) == ["127.0.0.1:1"]
    changing = threading.Timer(0.01, service.set_members, [["127.0.0.1:3"]])
    changing.start()
    assert next(changes) == ["127.0.0.1:3"]
    changing.join()
    asyncio.run(follow(service))
