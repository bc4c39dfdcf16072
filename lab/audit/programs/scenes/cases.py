"""Single cases of calls, for the promises that need no load."""

from stage import PORT


def cases(stage):
    """Closing, hedges, memory, a held GIL, unequal clocks, addresses, packet sizes, lookups beside shards, a late server and lost packets."""

    def serve(name, mbps=None, **how):
        host = stage.host(mbps)
        address = f"{host.ip}:{PORT}"
        node = stage.python(name, host, "endpoints.server", is_server=True, address=address, **how)
        return dict(address=address, process=node.process.pid)

    def start(case, **settings):
        return stage.python(case, stage.host(), case, **settings)

    host = stage.host(400)
    stage.command("cache", host, "cache", "--listen", f"{host.ip}:{PORT}", "--memory", "100MiB")
    plain = serve("plain")
    ahead = serve("ahead", under=["unshare", "--time", "--monotonic", "1000000", "--kill-child"])
    # It is mostly asleep, so it runs beside the others.
    start("endpoints.memory")
    for case, settings in {
        "addresses.refused_by_the_kernel": {},
        "addresses.wildcard": {},
        "addresses.adjacent_ports": {},
        "addresses.packet_sizes": {},
        "addresses.deaf_caller": serve("unheard"),
        "endpoints.closing": {},
        "endpoints.unprivileged": {},
        "endpoints.hedges": {},
        "endpoints.many_peers": plain,
        "endpoints.held_gil": dict(address=serve("narrow", 400)["address"]),
        "endpoints.clocks": dict(address=ahead["address"]),
        "endpoints.lookups": dict(address=f"{host.ip}:{PORT}"),
        "endpoints.lost_packets": dict(address=plain["address"]),
        "endpoints.late_server": plain,
    }.items():
        stage.wait(start(case, **settings), patience=30)
    stage.finish()
