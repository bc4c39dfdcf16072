"""Three hosts in unnamed network namespaces, which end with their processes.

caller (10.1.0.2, fd01::2) --- router --- server (10.2.0.2, fd02::2)

Each end's interface is `net0`, and the router's are `to1` and `to2`.
"""

import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path


class Host:
    def __init__(self, number: int, cleanup: ExitStack) -> None:
        self.number, self.cleanup = number, cleanup
        # What the host's programs are run under.
        self.wrapper: list[str] = []
        self.enter: list[str] = []
        self.pid = self.spawn("unshare", "--net", "--mount", "sh", "-c", "echo; exec cat").pid
        self.enter = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--wd=."]
        self.sh("ip link set lo up; sysctl net.ipv6.conf.default.accept_dad=0 net.ipv4.conf.all.rp_filter=2")

    def command(self, *words: str) -> list[str]:
        return [*self.enter, *self.wrapper, *words]

    def sh(self, script: str) -> str:
        """`$N` is the host's number: 1 for the caller, and 2 for the server."""
        return subprocess.check_output([*self.enter, "sh", "-ec", f"N={self.number}; {script}"], text=True)

    def spawn(self, *words: str, stderr: int | None = None) -> subprocess.Popen[str]:
        """Returns once the program has printed a line."""
        pipe = subprocess.PIPE
        process = subprocess.Popen(self.command(*words), stdin=pipe, stdout=pipe, stderr=stderr, text=True)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        assert process.stdout and process.stdout.readline(), f"{words} did not start"
        return process

    def nft(self, hook: str, *rules: str, kind: str = "filter") -> None:
        """Replaces the rules at this hook."""
        chain = f"inet field {kind}_{hook}"
        script = [
            "add table inet field",
            f"add chain {chain} {{ type {kind} hook {hook} priority 0; }}",
            f"flush chain {chain}",
            *(f"add rule {chain} {rule}" for rule in rules),
        ]
        subprocess.run([*self.enter, "nft", "--file", "-"], input="\n".join(script), text=True, check=True)

    def limit_to(self, cores: float) -> None:
        """Gives the programs that start from now on a CPU quota, by a cgroup within this process's own."""
        groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
        version_1 = next((name for name in groups if "cpu" in name.split(",")), "")
        group = Path(tempfile.mkdtemp(dir=f"/sys/fs/cgroup/{version_1}{groups[version_1]}"))
        self.cleanup.callback(group.rmdir)
        (group / ("cpu.cfs_quota_us" if version_1 else "cpu.max")).write_text(str(int(cores * 100_000)))
        self.wrapper = ["sh", "-ec", f'echo 0 > {group}/cgroup.procs; exec "$@"', "-"]


class Network:
    def __init__(self, cleanup: ExitStack) -> None:
        self.router, self.caller, self.server = (Host(number, cleanup) for number in range(3))
        self.router.sh("sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        self.cable(self.caller, "net0", 1)
        self.cable(self.server, "net0", 2)
        self.at_both_ends("ip route add default via 10.$N.0.1; ip route add default via fd0$N::1")

    def at_both_ends(self, script: str) -> None:
        self.caller.sh(script)
        self.server.sh(script)

    def cable(self, host: Host, device: str, subnet: int) -> None:
        """Packets cross one by one, as on a wire. A veth would otherwise pass a whole batch as one."""
        self.router.sh(f"ip link add to{subnet} type veth peer name {device} netns {host.pid}")
        for end, name, last, gro in [(self.router, f"to{subnet}", 1, "off"), (host, device, 2, "on")]:
            end.sh(f"""ip addr add 10.{subnet}.0.{last}/24 dev {name}
                ip addr add fd0{subnet}::{last}/64 dev {name} nodad
                ethtool -K {name} tso off tx-udp-segmentation off gro {gro}
                ip link set {name} up""")
