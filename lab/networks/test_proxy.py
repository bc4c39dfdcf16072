"""`lanebreak proxy in` on a host with more than one interface."""

import subprocess
import sys
from pathlib import Path

from network import Network
from trial import LANEBREAK

CLIENT = """import grpc
channel = grpc.insecure_channel("127.0.0.1:50052", [("grpc.enable_http_proxy", 0)])
print(channel.unary_unary("/a.B/C").future(b"").code().name)"""


def test_the_inlet_follows_a_name_to_another_interface(network: Network) -> None:
    outlet = "proxy out --listen 10.2.0.2:7400 --upstream 127.0.0.1:1 --allow nobody=*"
    inlet = "proxy in --listen 127.0.0.1:50052 --peer server.test:7400 --wait 40"
    Path("hosts").write_text("127.0.0.1 server.test\n")
    network.caller.sh("mount --bind hosts /etc/hosts")
    network.server.spawn(*LANEBREAK, *outlet.split(), stderr=subprocess.STDOUT)
    network.caller.spawn(*LANEBREAK, *inlet.split(), stderr=subprocess.STDOUT)
    Path("hosts").write_text("10.2.0.2 server.test\n")
    # Only the outlet says this.
    said = subprocess.check_output(network.caller.command(sys.executable, "-c", CLIENT), text=True)
    assert said == "PERMISSION_DENIED\n"
