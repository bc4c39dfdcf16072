"""Scenes of calls and streams: gRPC through the proxies, and Python's."""

import time

from stage import LONG_SECONDS, PORT

from scenes.storage import serve

GRPC, LOCAL = "127.0.0.1:50051", "127.0.0.1:50052"
# Time for a handler to be dropped, and for a late run of one to show.
LATE_SECONDS = 2.6


def proxies(stage):
    """Stock grpcio at both ends of `proxy in` and `proxy out`: all four kinds of call, with slow handlers and deadlines."""
    near, far = stage.host(), stage.host(1000)
    server = stage.python("server", far, "grpcio.server", is_server=True, address=GRPC)
    outlet = stage.command(
        "proxy-out", far, "proxy", "out", "--listen", f"{far.ip}:{PORT}", "--upstream", GRPC
    )
    inlet = stage.command("proxy-in", near, "proxy", "in", "--listen", LOCAL, "--peer", f"{far.ip}:{PORT}")
    for number in range(2):
        stage.python(
            f"client{number}",
            near,
            "grpcio.client",
            address=LOCAL,
            needs=["proxy-in", "proxy-out", "server"],
            threads=10,
        )
    faults = [(fault, node) for fault in (stage.kill, stage.pause) for node in (inlet, outlet, server)]
    faults += [
        (stage.pause, server, LONG_SECONDS),
        (stage.cut, outlet),
        (stage.drain, inlet),
        (stage.drain, outlet),
    ]
    stage.python("silent", near, "grpcio.say_nothing", port=int(LOCAL.split(":")[1]))
    # Some time with no faults, in which a reader that rests could only be holding others up.
    time.sleep(4)
    stage.inflict(*faults, calm=(1.5, 2))
    stage.finish(linger=LATE_SECONDS)


def handlers(stage, name, function="on_threads", mbps=1000, **settings):
    host = stage.host(mbps)
    address = f"{host.ip}:{PORT}"
    return stage.python(name, host, f"handlers.{function}", is_server=True, address=address, **settings), (
        name,
        address,
    )


def generators(stage):
    """Python's streams and long calls, on threads and loops. Readers rest or give up, a loop blocks, and handlers fail oddly."""
    (threads, loop), servers = zip(
        handlers(stage, "threads"), handlers(stage, "loop", "on_loop"), strict=False
    )
    stage.python("on-threads", stage.host(), "callers.on_threads", servers=servers)
    tasks = stage.python("in-tasks", stage.host(), "callers.in_tasks", servers=servers)
    one, other = stage.rng.sample([threads, loop], 2)
    faults = [
        (stage.kill, one, LONG_SECONDS),
        (stage.cut, other),
        (stage.drain, other),
        (stage.pause, one),
        (stage.pause, tasks),
    ]
    stage.inflict(*faults, (stage.hang_up, loop), (stage.lose, one, 1), calm=(1, 1.8))
    stage.finish(linger=LATE_SECONDS)


def slow(stage):
    """Handlers of 0.75 s, for long requests beside shorter ones that fill the link. Another server has too few threads."""
    (server, peer), (few, crowded) = handlers(stage, "server", mbps=400), handlers(stage, "few", threads=2)

    def start(name, **settings):
        return stage.python(name, stage.host(), "callers.calls", **dict(server=peer, down=100) | settings)

    # With a connection for each client, TCP would give these half of the link, and end them in 1.1 s.
    start("long", per_second=0.7, up=8_000_000, delays=[0.75, 0.75])
    stage.python("shorter", stage.host(), "callers.fill_the_link", server=peer, at_once=12, up=250_000)
    start("short", per_second=30, up=100, delays=[0, 1.1])
    start("crowd", server=crowded, per_second=40, up=20_000, delays=[0.05, 0.3], timeouts=[0.05, 1.9])
    stage.inflict(
        (stage.pause, few), (stage.kill, few), (stage.kill, server), (stage.lose, server), calm=(2, 3)
    )
    stage.finish(linger=LATE_SECONDS)


def pages(stage):
    """3,600 responses of 20 KB a second, which is 60% of the receiver's link. It is paused, and has to catch up."""
    nodes, servers = zip(
        *[handlers(stage, f"store{number}", mbps=None, threads=2) for number in range(3)], strict=False
    )
    client = stage.python(
        "client", stage.host(1000), "callers.pages", servers=servers, steps_per_second=12, step_pages=300
    )
    stage.inflict(
        (stage.pause, client, 0.2),
        (stage.pause, client, 0.2),
        (stage.pause, nodes[0], 0.2),
        (stage.kill, nodes[1]),
        calm=(2, 3),
    )
    stage.finish()


def narrow(stage):
    """Slow links: 40 streams in 40 Mbit/s, one in 3 Mbit/s, and `cp` in 10 Mbit/s."""
    crowded, many = handlers(stage, "crowded", mbps=40)
    _, single = handlers(stage, "thin", mbps=3)
    server, peer = serve(stage, "server", "served", mbps=10)
    stage.python(
        "many", stage.host(), "callers.bulk_streams", server=many, streams=40, items=100, item_bytes=64_000
    )
    stage.python(
        "single", stage.host(), "callers.bulk_streams", server=single, streams=1, items=200, item_bytes=64_000
    )
    stage.python(
        "copier", stage.host(), "cp", servers=dict([peer]), names=[], most_bytes=3_000_000, signals=False
    )
    stage.inflict((stage.pause, crowded), (stage.pause, server), (stage.lose, crowded), calm=(3, 4))
    stage.finish(patience=30)
