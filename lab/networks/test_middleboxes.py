"""Firewalls, address translation, and hops that police or rewrite packets."""

import time

import pytest
from network import Network
from peer import PORT, Job
from trial import FILES_PORT, MB, Trial

VIRTUAL_IP = "10.96.0.10"
REPLIES = "ct state established,related accept"


def admit_only_replies_and_listening_ports(network: Network) -> None:
    network.caller.nft("input", REPLIES, "drop")
    network.server.nft("input", REPLIES, f"th dport {PORT}-{FILES_PORT + 1} accept", "drop")


def lead_the_virtual_address_to(network: Network, ip: str) -> None:
    network.router.nft("prerouting", f"ip daddr {VIRTUAL_IP} dnat ip to {ip}", kind="nat")


def test_stateful_firewalls(network: Network) -> None:
    admit_only_replies_and_listening_ports(network)
    Trial(network).everything()


def test_stateful_firewalls_that_forget_idle_flows(network: Network) -> None:
    admit_only_replies_and_listening_ports(network)
    timeouts = "net.netfilter.nf_conntrack_udp_timeout=1 net.netfilter.nf_conntrack_udp_timeout_stream=1"
    network.at_both_ends(f"sysctl {timeouts}")
    trial = Trial(network)
    for job in [Job(1, MB, MB), Job(1, MB, 0), Job(1, 0, MB)]:
        trial.calls(job)
        time.sleep(2)


@pytest.mark.parametrize("ports", ["", "fully-random"], ids=["kept", "random"])
def test_a_caller_behind_masquerade_as_on_dockers_bridge(network: Network, ports: str) -> None:
    network.router.nft("postrouting", f"oifname to2 masquerade {ports}", kind="nat")
    Trial(network).everything()


def test_a_nat_that_gives_flows_new_ports_amid_calls(network: Network) -> None:
    network.router.nft("postrouting", "oifname to2 meta l4proto udp masquerade fully-random", kind="nat")
    Trial(network).amid_calls(lambda: network.router.sh("conntrack --delete --proto udp 2>&1"))


def test_a_virtual_address_without_an_alias_is_refused_with_the_remedy(network: Network) -> None:
    lead_the_virtual_address_to(network, "10.2.0.2")
    error = Trial(network, VIRTUAL_IP).refusal(Job(1, 100, 100))
    assert "alias" in error and "not executed" in error, error


def test_a_virtual_address_with_an_alias(network: Network) -> None:
    lead_the_virtual_address_to(network, "10.2.0.2")
    Trial(network, VIRTUAL_IP, alias=True).everything()


@pytest.mark.parametrize("falls_back", ["false", "true"])
def test_a_virtual_address_whose_backend_moves_while_old_flows_stay_tracked(
    network: Network, monkeypatch: pytest.MonkeyPatch, falls_back: str
) -> None:
    monkeypatch.setenv("LANEBREAK_TCP_FALLBACK", falls_back)
    lead_the_virtual_address_to(network, "10.2.0.2")
    trial = Trial(network, VIRTUAL_IP, alias=True)
    trial.everything()
    lead_the_virtual_address_to(network, "10.2.0.3")
    network.server.sh(
        "ip -4 addr flush dev net0; ip addr add 10.2.0.3/24 dev net0; ip route add default via 10.2.0.1"
    )
    trial.after_one_lost_call()


def test_a_policer_of_packets(network: Network) -> None:
    limit = "limit rate over 50000/second burst 500 packets drop"
    network.router.nft("forward", f"iifname to1 {limit}", f"iifname to2 {limit}")
    Trial(network).everything()


def test_a_hop_that_clears_dscp_and_ecn(network: Network) -> None:
    network.router.nft("forward", "ip dscp set 0 ip ecn set not-ect")
    Trial(network).everything()


@pytest.mark.parametrize(
    "marked",
    ["ip dscp { cs6, cs7 }", "ip dscp != 0", "iifname to2 ip dscp != 0", "ip ecn != not-ect"],
    ids=["network-control", "any-dscp", "from-the-server", "ecn"],
)
def test_a_hop_that_drops_marked_packets(network: Network, marked: str) -> None:
    network.router.nft("forward", f"{marked} drop")
    Trial(network).everything()


def test_a_hop_that_begins_to_drop_marked_packets_amid_calls(network: Network) -> None:
    Trial(network).amid_calls(lambda: network.router.nft("forward", "ip dscp != 0 drop"))


def test_a_hop_that_marks_every_packet_as_congested(network: Network) -> None:
    network.router.nft("forward", "ip ecn != not-ect ip ecn set ce")
    network.at_both_ends("sysctl net.ipv4.tcp_ecn=1")
    Trial(network).everything()


def test_blocked_udp_is_named_as_the_cause(network: Network) -> None:
    network.router.nft("forward", "meta l4proto udp drop")
    error = Trial(network).refusal(Job(1, 100, 100))
    assert "UDP" in error and f"10.2.0.2:{PORT}" in error and "not executed" in error, error


def test_the_callers_own_firewall_is_named_in_the_kernels_words(network: Network) -> None:
    network.caller.nft("output", "meta l4proto udp drop")
    error = Trial(network).refusal(Job(1, 100, 100))
    assert "not permitted" in error, error


@pytest.mark.parametrize("job", [Job(1, MB, 0), Job(1, 0, MB)], ids=["request", "response"])
def test_a_closed_bulk_port_is_named_and_not_taken_for_load(network: Network, job: Job) -> None:
    network.router.nft("forward", f"udp dport {PORT + 1} drop", f"udp sport {PORT + 1} drop")
    error = Trial(network).refusal(job)
    assert str(PORT + 1) in error and "load" not in error, error
