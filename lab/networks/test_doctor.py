"""What `lanebreak doctor` says of hops that tamper with ECN."""

import subprocess

import pytest
from network import Network
from trial import LANEBREAK


@pytest.mark.parametrize(
    ("rules", "out", "back"),
    [
        ([], "ok", "ok"),
        (["iifname to1 ip ecn set not-ect"], "poor", "ok"),
        (["iifname to2 ip ecn != not-ect ip ecn set ce"], "ok", "unclear"),
    ],
    ids=["sound", "cleared", "always-marked"],
)
def test_the_doctor_judges_ecn_each_way(network: Network, rules: list[str], out: str, back: str) -> None:
    network.router.nft("forward", *rules)
    network.server.spawn(*LANEBREAK, "serve", ".", stderr=subprocess.STDOUT)
    doctor = network.caller.command(*LANEBREAK, "doctor", "10.2.0.2:7400", "--gentle")
    said = subprocess.check_output(doctor, text=True)
    assert f"ECN out   {out}" in said and f"ECN back  {back}" in said, said


def test_the_doctor_passes_a_slow_link_that_lets_a_burst_through(network: Network) -> None:
    network.server.spawn(*LANEBREAK, "serve", ".", "--listen", "127.0.0.1:7400", stderr=subprocess.STDOUT)
    network.server.sh("tc qdisc add dev lo root tbf rate 4mbit burst 256kb latency 100ms")
    subprocess.check_output(network.server.command(*LANEBREAK, "doctor", "127.0.0.1:7400", "--gentle"))
