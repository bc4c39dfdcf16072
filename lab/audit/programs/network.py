"""A network namespace for each host, on one bridge. All of it ends with the namespace of the scene."""

import contextlib
import itertools
import os
import subprocess
import time


class HarnessError(Exception):
    pass


def sh(line, text=None):
    done = subprocess.run(line, shell=True, input=text, text=True, capture_output=True)
    if done.returncode:
        raise HarnessError(f"{line}: {done.stderr.strip()}")


class Host:
    def __init__(self, number, mbps):
        self.ip, self.mac, port = f"10.78.0.{number}", f"02:00:00:00:00:{number:02x}", f"port{number}"
        holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        self.inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        sh(
            f"ip link add {port} type veth peer name nic netns {holder.pid} && ip link set {port} master switch up"
        )
        # Packets cross the bridge one by one, and not in batches, so that a fault sees each with its true length.
        self.configure(
            "link set lo up",
            f"link set nic address {self.mac} gso_max_segs 1 up",
            f"address add {self.ip}/24 dev nic",
        )
        if mbps:
            shaped = f"root tbf rate {mbps}mbit burst 32k limit {min(1_000_000, mbps * 6_000)}"
            sh(f"tc qdisc add dev {port} {shaped} && {' '.join(self.inside)} tc qdisc add dev nic {shaped}")

    def configure(self, *lines):
        sh(f"{' '.join(self.inside)} ip -batch -", "\n".join(lines))


class Network:
    def __init__(self):
        sh("ip link add switch type bridge && ip link set switch up && nft add table bridge faults")
        self._hosts, self._chains = [], itertools.count()

    def host(self, mbps=None):
        """With `mbps`, its link has that rate both ways, and a queue of 48 ms or 1 MB."""
        new = Host(len(self._hosts) + 1, mbps)
        for old in self._hosts:
            for one, other in (old, new), (new, old):
                one.configure(f"neighbour add {other.ip} lladdr {other.mac} dev nic nud permanent")
        self._hosts.append(new)
        return new

    @contextlib.contextmanager
    def dropping(self, *matches):
        chain = f"bridge faults fault{next(self._chains)}"
        lines = [f"add chain {chain} {{ type filter hook forward priority 0; }}"] + [
            f"add rule {chain} {it} drop" for it in matches
        ]
        sh("nft -f -", "\n".join(lines))
        yield
        sh("nft -f -", f"flush chain {chain}\ndelete chain {chain}")
