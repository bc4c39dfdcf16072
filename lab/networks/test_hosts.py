"""Hosts whose addresses, routes, interfaces or limits are not the simplest, or change."""

import sys
from pathlib import Path

from network import Network
from peer import Job
from trial import MB, Trial


def flap_the_servers_link(network: Network, seconds: float) -> None:
    network.router.sh(f"ip link set to2 down; sleep {seconds}; ip link set to2 up")


def test_nothing_is_wrong(network: Network) -> None:
    Trial(network).everything()


def test_hosts_with_only_ipv6(network: Network) -> None:
    network.at_both_ends("ip -4 addr flush dev net0")
    Trial(network, "[fd02::2]", "[::]").everything()


def test_hosts_with_only_ipv6_and_a_name_with_both_versions(network: Network) -> None:
    network.at_both_ends("ip -4 addr flush dev net0")
    Path("hosts").write_text("10.2.0.2 server.test\nfd02::2 server.test\n")
    network.caller.sh("mount --bind hosts /etc/hosts")
    Trial(network, "server.test", "[::]").everything()


def test_hosts_with_ipv6_turned_off(network: Network) -> None:
    network.at_both_ends("sysctl net.ipv6.conf.all.disable_ipv6=1")
    Trial(network).everything()


def test_a_caller_that_gains_a_preferred_address_amid_calls(network: Network) -> None:
    renew = "ip addr add fd01::3/64 dev net0 nodad; ip addr change fd01::2/64 dev net0 preferred_lft 0"
    Trial(network, "[fd02::2]", "[::]").amid_calls(lambda: network.caller.sh(renew))


def test_a_server_that_answers_by_another_interface(network: Network) -> None:
    network.cable(network.server, "net1", 3)
    network.server.sh("ip addr add 10.2.0.3/24 dev net0; ip route replace default via 10.3.0.1")
    Trial(network, "10.2.0.3").everything()


def test_a_caller_whose_route_hashes_ports_over_two_uplinks(network: Network) -> None:
    network.cable(network.caller, "net1", 3)
    network.caller.sh("""sysctl net.ipv4.fib_multipath_hash_policy=1
        ip route replace default nexthop via 10.1.0.1 nexthop via 10.3.0.1""")
    trial = Trial(network)
    trial.everything()
    # Each child has new ports.
    for _ in range(8):
        trial.calls(Job(2, MB, MB, in_child=True))


def test_offloads_that_are_turned_off_amid_calls(network: Network) -> None:
    Trial(network).amid_calls(lambda: network.at_both_ends("ethtool -K net0 tx off rx off gso off gro off"))


def test_a_kernel_that_begins_to_refuse_batches(network: Network) -> None:
    trial = Trial(network)
    trial.calls(Job(3, MB, MB))
    trial.calls(Job(3, MB, MB, without_checksums=True))
    trial.everything()


def test_firewalls_that_refuse_one_send_in_a_hundred(network: Network) -> None:
    for host in (network.caller, network.server):
        host.nft("output", "numgen random mod 100 0 drop")
    Trial(network).everything()


def test_shapers_with_a_queue_shorter_than_a_batch(network: Network) -> None:
    network.at_both_ends("tc qdisc add dev net0 root tbf rate 500mbit burst 32k limit 48k")
    Trial(network).everything()


def test_sockets_that_keep_the_default_buffers(network: Network) -> None:
    sandbox = [sys.executable, str(Path(__file__).with_name("sandbox.py")), "small-buffers"]
    network.caller.wrapper = network.server.wrapper = sandbox
    Trial(network).everything()


def test_a_quota_of_half_a_core(network: Network) -> None:
    network.caller.limit_to(cores=0.5)
    network.server.limit_to(cores=0.5)
    Trial(network).everything()


def test_a_caller_that_forks_after_its_first_calls(network: Network) -> None:
    trial = Trial(network)
    trial.calls(Job(3, MB, MB))
    trial.calls(Job(3, 16 * MB, 16 * MB, in_child=True))
    trial.everything()


def test_a_link_that_is_down_for_half_a_second_amid_calls(network: Network) -> None:
    Trial(network).amid_calls(lambda: flap_the_servers_link(network, 0.5))


def test_a_link_that_is_down_for_three_seconds_of_a_copy(network: Network) -> None:
    network.at_both_ends("tc qdisc add dev net0 root tbf rate 200mbit burst 256k latency 20ms")
    trial = Trial(network)
    trial.copy(push=True, event=lambda: flap_the_servers_link(network, 3))
    trial.everything()
