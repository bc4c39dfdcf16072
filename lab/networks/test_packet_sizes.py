"""Paths that carry smaller packets than their interfaces claim, and larger ones than is usual."""

import json
import sys
from pathlib import Path

import pytest
from network import Network
from peer import Job
from trial import MB, Trial


def narrow_the_router(network: Network) -> None:
    """It carries 1,400 bytes, and says so by ICMP."""
    network.router.sh("""for n in 1 2; do
        ip route replace 10.$n.0.0/24 dev to$n mtu lock 1400; ip route add fd0$n::/64 dev to$n mtu lock 1400 metric 1
    done""")


def make_a_black_hole(network: Network, matching: str) -> None:
    """TCP finds one only if it is told to probe."""
    network.at_both_ends("sysctl net.ipv4.tcp_mtu_probing=2")
    network.router.nft("forward", f"{matching} drop")


def allow_jumbo_frames(network: Network) -> None:
    network.at_both_ends("ip link set net0 mtu 9000")
    network.router.sh("ip link set to1 mtu 9000; ip link set to2 mtu 9000")


@pytest.mark.parametrize("host", ["10.2.0.2", "[fd02::2]"])
def test_a_hop_with_a_smaller_mtu(network: Network, host: str) -> None:
    narrow_the_router(network)
    Trial(network, host, "[::]").everything()


def test_a_route_with_a_smaller_mtu_as_in_a_pod_on_an_overlay(network: Network) -> None:
    network.at_both_ends("ip route replace default via 10.$N.0.1 mtu 1400")
    narrow_the_router(network)
    Trial(network).everything()


@pytest.mark.parametrize("direction", ["", "iifname to1", "iifname to2"])
def test_a_hop_that_drops_large_packets_in_silence(network: Network, direction: str) -> None:
    make_a_black_hole(network, f"{direction} meta length > 1400")
    Trial(network).everything()


def test_a_hop_whose_mtu_shrinks_amid_calls(network: Network) -> None:
    Trial(network).amid_calls(lambda: narrow_the_router(network))


def test_interfaces_whose_mtu_shrinks_amid_calls(network: Network) -> None:
    Trial(network).amid_calls(lambda: network.at_both_ends("ip link set net0 mtu 1300"))


def test_hosts_with_different_mtus(network: Network) -> None:
    network.caller.sh("ip link set net0 mtu 9000")
    network.server.sh("ip link set net0 mtu 1280")
    network.router.sh("ip link set to1 mtu 9000; ip link set to2 mtu 1280")
    Trial(network).everything()


def test_jumbo_frames_at_the_hosts_but_not_between_them(network: Network) -> None:
    allow_jumbo_frames(network)
    narrow_the_router(network)
    Trial(network).everything()


def test_jumbo_frames_are_used_each_way_where_the_path_has_them(network: Network) -> None:
    allow_jumbo_frames(network)
    trial = Trial(network)
    trial.calls(Job(1, MB, MB, seconds=1))
    network.router.nft("forward", *(f"iifname to{n} udp length > 8000 counter" for n in (1, 2)))
    trial.calls(Job(1, 16 * MB, 16 * MB))
    listing = json.loads(network.router.sh("nft --json list chain inet field filter_forward"))["nftables"]
    counted = [each["rule"]["expr"][-1]["counter"]["bytes"] for each in listing if "rule" in each]
    assert min(counted) > 15 * MB, f"jumbo frames carried {counted} bytes of 16 MB each way"


def test_a_sandbox_that_refuses_netlink_on_a_small_link(network: Network) -> None:
    network.at_both_ends("ip link set net0 mtu 1450")
    sandbox = [sys.executable, str(Path(__file__).with_name("sandbox.py")), "no-netlink"]
    network.caller.wrapper = network.server.wrapper = sandbox
    Trial(network).everything()


def test_a_vxlan_overlay(network: Network) -> None:
    network.at_both_ends("""ip link add vx type vxlan id 1 remote 10.$((3 - N)).0.2 dstport 4789 dev net0
        ip addr add 10.9.0.$N/24 dev vx; ip link set vx up""")
    Trial(network, "10.9.0.2").everything()
