"""Single cases of an endpoint on its network: addresses, ports and the size of packets. Each has a host of its own."""

from contextlib import suppress
from itertools import product
from pathlib import Path

from network import sh
from record import check, within

import lanebreak
from nodes.endpoints import ECHO, MB, echoes


def counter(group, name, process="self"):
    """One of the kernel's counters in a process's network namespace."""
    lines = [line.split() for it in ("snmp", "netstat") for line in Path(f"/proc/{process}/net/{it}").open()]
    return int(dict(zip(*(it for it in lines if it[0] == f"{group}:"), strict=True))[name])


def wildcard(seed):
    client = lanebreak.Endpoint("0.0.0.0:0")
    with lanebreak.Endpoint("0.0.0.0:7400", ECHO):
        for ip in "127.0.0.1", "127.0.0.2", "127.9.9.9":
            check("wildcard", f"calls to {ip}", True, echoes(client, f"{ip}:7400"))
    for address in "127.0.0.1:7500", "[::1]:7600":
        with lanebreak.Endpoint(address, ECHO):
            check("families", f"calls to {address}", True, echoes(client, address))


def adjacent_ports(seed):
    endpoints = [lanebreak.Endpoint(f"127.0.0.1:{port}", ECHO) for port in range(7400, 7408, 2)]
    for nth, it in enumerate(endpoints):
        check("ports", f"calls to {it.address}", True, echoes(endpoints[nth - 1], it.address))


def refused_by_the_kernel(seed):
    with lanebreak.Endpoint("127.0.0.1:7400", ECHO) as server:
        sh(
            "nft -f -",
            "table ip wall {\nchain out { type filter hook output priority 0; udp dport 7400 drop; }\n}",
        )
        error = echoes(lanebreak.Endpoint(), server.address)
    check("kernel", f"that {error!r} quotes the kernel", True, "not permitted" in str(error))


def packet_sizes(seed):
    sh("ip address add 10.79.0.1/32 dev lo")
    for ip, mtu in product(["10.79.0.1", "127.0.0.1"], [1_280, 9_000]):
        sh(f"ip link set lo mtu {mtu} gso_max_segs 1")
        with lanebreak.Endpoint(f"{ip}:0", ECHO) as server, lanebreak.Endpoint() as client:
            check("fragments", f"calls to {ip} with an MTU of {mtu}", True, echoes(client, server.address))
            before = counter("Ip", "InReceives")
            echoes(client, server.address, 10 * MB)
            payload = 20 * MB / (counter("Ip", "InReceives") - before)
        if mtu == 9_000:
            within("jumbo", f"the bytes of payload in a packet to {ip}", 6_000, payload, 9_000)
    check("fragments", "the fragments made", 0, counter("Ip", "FragCreates"))


def deaf_caller(seed, address, process):
    """Its firewall drops the replies, so the server never validates its address."""
    sh(
        "nft -f -",
        "table ip wall {\nchain in { type filter hook input priority 0; ip protocol udp drop; }\n}",
    )
    with suppress(lanebreak.NotExecuted):
        lanebreak.Endpoint().call(address, "echo", bytes(MB))
    share = counter("IpExt", "OutOctets", process) / counter("IpExt", "InOctets", process)
    within("unvalidated", "the bytes that a deaf caller is sent for each of its own", 0.01, share, 1)
