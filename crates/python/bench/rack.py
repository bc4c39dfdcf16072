"""One rack of the lab's kernel rack, for hosts that are not the lab's own: the same links, queues and shaping.

The calling process's network namespace is the switch. `lab/runner/src/kernel` has the reasons for each choice.
"""

import subprocess
import time

LINK_GBPS, BUFFER_BYTES, MTU, PRIORITIES = 10, 1_000_000, 1_500, 8
NEXT_HOP, MAC = "169.254.0.1", "02:00:00:00:00:01"


def address(host):
    return f"10.1.0.{host + 1}"


def plug_in(host, pid, tcp_options):
    """Joins the network namespace of the process `pid` to the switch."""
    port, ends, inside = f"host{host}", f"address {MAC} mtu {MTU}", ["nsenter", f"--net=/proc/{pid}/ns/net"]
    with open("/proc/sys/net/ipv4/ip_forward", "w") as forwarding:
        forwarding.write("1")
    _batch(["ip"], [f"link add {port} {ends} type veth peer name eth0 {ends} netns {pid}"])
    _batch(["ip"], _route(port, address(host)))
    _batch(["tc"], _queues(port, PRIORITIES))
    own = ["link set lo up", f"address add {address(host)}/32 dev eth0"]
    _batch([*inside, "ip"], own + _route("eth0", "default", tcp_options))
    _batch([*inside, "tc"], _queues("eth0", 1))
    while b"state UP" not in subprocess.check_output([*inside, "ip", "link", "show", "eth0"]):
        time.sleep(0.05)


def _route(device, destination, options=""):
    return [
        f"link set {device} up",
        f"neighbour add {NEXT_HOP} lladdr {MAC} dev {device} nud permanent",
        f"route add {destination} via {NEXT_HOP} dev {device} onlink {options}",
    ]


def _queues(device, priorities):
    """A chain of HTB classes, in which each priority gets what the higher ones leave."""
    rate, top = LINK_GBPS * 10**9 * (MTU + 14) // (MTU + 38), priorities - 1
    burst = rate // 8 // 10_000
    full, none = f"rate {rate}bit burst {burst}", "rate 8bit burst 1"

    def htb(parent, minor, own):
        ceiling = f"ceil {rate}bit cburst {burst} quantum 65536"
        return f"class add dev {device} parent 1:{parent:x} classid 1:{minor:x} htb {own} {ceiling}"

    commands = [f"qdisc add dev {device} root handle 1: htb default 10"]
    commands += [htb(parent, parent + 1, full) for parent in range(top)]
    for priority in reversed(range(priorities)):
        queue = 0x10 + priority
        commands.append(htb(top, queue, full) if priority == top else htb(priority + 1, queue, none))
        commands.append(f"qdisc add dev {device} parent 1:{queue:x} bfifo limit {BUFFER_BYTES}")
        if priority:
            selector = f"u32 match ip dsfield {priority << 5:#x} 0xe0"
            commands.append(
                f"filter add dev {device} parent 1: protocol ip prio 1 {selector} flowid 1:{queue:x}"
            )
    return commands


def _batch(program, commands):
    subprocess.run([*program, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
