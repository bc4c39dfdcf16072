//! Which devices each namespace has, and where its routes lead, as commands for `ip` and `tc`.
//!
//! The switches route rather than bridge. A router's kernel takes a packet off its sender's socket on arrival, so a
//! sender is held back by its own link's queue and by no other, as behind a real NIC. A bridge would let TCP Small
//! Queues reach into the switch.
//!
//! Every link is point to point, so all have the same Ethernet address and the same next hop, known beforehand:
//! nothing ever waits for ARP.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::path::PathBuf;

use lanebreak_switch::model::{Fabric, PortConfig};
use lanebreak_workload::{Host, Topology};

use super::shaping::{self, Sink};

/// A machine's one device. It has an address for each of the machine's hosts.
pub const NIC: &str = "eth0";

const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);
const NEXT_HOP: &str = "169.254.0.1";
const MAC: &str = "02:00:00:00:00:01";

pub fn host_ip(host: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_HOST.to_bits() + host as u32)
}

pub fn host_at(ip: IpAddr) -> Option<usize> {
    let IpAddr::V4(ip) = ip else { return None };
    ip.to_bits().checked_sub(FIRST_HOST.to_bits()).map(|host| host as usize)
}

/// The device of a rack's switch that faces the machine whose first host is `host`.
pub fn port_to_host(host: usize) -> String {
    format!("host{host}")
}

/// One path of a rack's uplink. The switch and the spine have the same name for their ends of it.
pub fn uplink(rack: usize, path: usize) -> String {
    format!("rack{rack}path{path}")
}

/// The commands that set up one namespace, whose devices exist.
#[derive(Default)]
pub struct Setup {
    pub ip: String,
    pub tc: String,
}

/// The shape of the network.
pub struct Wiring {
    pub fabric: Fabric,
    pub topology: Topology,
    /// Whether faults will drop packets. A run without them needs less of the kernel.
    pub has_sinks: bool,
}

impl Wiring {
    /// Routers are numbered as their racks are, and the spines come after them: one for each path.
    pub fn routers(&self) -> usize {
        self.fabric.racks + self.spines()
    }

    /// The hosts that share a namespace and a link with `host`.
    pub fn machine_of(&self, host: usize) -> Range<usize> {
        let hosts = self.topology.machine_of(Host(host as u32));
        hosts.start as usize..hosts.end as usize
    }

    /// The first host of each machine among `hosts`.
    pub fn machines_in(&self, hosts: Range<usize>) -> impl Iterator<Item = usize> {
        hosts.filter(|&host| self.machine_of(host).start == host)
    }

    /// Under `/proc/sys/net/ipv4`. The hash among paths is of addresses, protocol and ports, as a switch's is. The
    /// usual policy for that would take the hash that the sender's socket left on the packet instead.
    pub fn router_settings(&self) -> impl Iterator<Item = (&str, &str)> {
        let forwarding = [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")];
        let hashing = [("fib_multipath_hash_fields", "0x37"), ("fib_multipath_hash_policy", "3")];
        forwarding.into_iter().chain(hashing.into_iter().filter(|_| self.spines() > 1))
    }

    /// Makes the links of `rack`'s switch, with their far ends in the namespaces at these paths.
    pub fn cables(&self, rack: usize, hosts: &[PathBuf], routers: &[PathBuf]) -> String {
        let ends = format!("address {MAC} mtu {}", self.fabric.mtu);
        let cable = |near: &str, far: &str, namespace: &PathBuf| {
            format!("link add {near} {ends} type veth peer name {far} {ends} netns {}\n", namespace.display())
        };
        let to_hosts = self
            .machines_in(self.fabric.hosts_in(rack))
            .map(|host| cable(&port_to_host(host), NIC, &hosts[host]));
        let to_spines = self
            .uplinks(rack)
            .zip(&routers[self.fabric.racks..])
            .map(|(name, spine)| cable(&name, &name, spine));
        to_hosts.chain(to_spines).collect()
    }

    pub fn machine(&self, first_host: usize) -> Setup {
        let mut setup = Setup::new();
        for host in self.machine_of(first_host) {
            setup.ip += &format!("address add {}/32 dev {NIC}\n", host_ip(host));
        }
        self.add_port(&mut setup, NIC, self.fabric.host_link());
        setup.add_route("default", [NIC.to_owned()]);
        setup
    }

    pub fn router(&self, router: usize) -> Setup {
        let mut setup = Setup::new();
        for (device, config) in self.ports(router) {
            self.add_port(&mut setup, &device, config);
            if self.has_sinks || self.topology.flow_gbps.is_some() {
                setup.tc += &format!("qdisc add dev {device} clsact\n");
            }
        }
        if let Some(path) = router.checked_sub(self.fabric.racks) {
            for host in 0..self.fabric.hosts() {
                setup.add_route(&host_ip(host).to_string(), [uplink(self.fabric.rack_of(host), path)]);
            }
            return setup;
        }
        for host in self.fabric.hosts_in(router) {
            setup.add_route(&host_ip(host).to_string(), [port_to_host(self.machine_of(host).start)]);
        }
        if let Some(gbps) = self.topology.flow_gbps {
            for host in self.machines_in(self.fabric.hosts_in(router)) {
                let limiter = format!("flows{host}");
                setup.ip += &format!("link add {limiter} up type ifb\n");
                setup.tc += &shaping::limit_flows(&port_to_host(host), &limiter, gbps);
            }
        }
        if self.fabric.racks > 1 {
            setup.add_route("default", self.uplinks(router));
        }
        if self.has_sinks {
            setup.add_sinks();
        }
        setup
    }

    /// Every port of a router, with its rate and buffer.
    pub fn ports(&self, router: usize) -> Vec<(String, PortConfig)> {
        if let Some(path) = router.checked_sub(self.fabric.racks) {
            return (0..self.fabric.racks).map(|rack| (uplink(rack, path), self.fabric.uplink())).collect();
        }
        let to_hosts = self
            .machines_in(self.fabric.hosts_in(router))
            .map(|host| (port_to_host(host), self.fabric.downlink()));
        to_hosts.chain(self.uplinks(router).map(|name| (name, self.fabric.uplink()))).collect()
    }

    fn spines(&self) -> usize {
        if self.fabric.racks > 1 { self.fabric.paths } else { 0 }
    }

    fn uplinks(&self, rack: usize) -> impl Iterator<Item = String> + use<> {
        (0..self.spines()).map(move |path| uplink(rack, path))
    }

    fn add_port(&self, setup: &mut Setup, device: &str, config: PortConfig) {
        setup.ip += &format!("link set {device} up\n");
        setup.ip += &format!("neighbour add {NEXT_HOP} lladdr {MAC} dev {device} nud permanent\n");
        setup.tc += &shaping::port(device, config, self.fabric.mtu);
    }
}

impl Setup {
    fn new() -> Self {
        Self { ip: "link set lo up\n".into(), ..Self::default() }
    }

    fn add_route(&mut self, destination: &str, devices: impl IntoIterator<Item = String>) {
        let hops = devices.into_iter().map(|device| format!(" nexthop via {NEXT_HOP} dev {device} onlink"));
        self.ip += &format!("route add {destination}{}\n", hops.collect::<String>());
    }

    /// The two ends of a link that leads nowhere: neither has the address that the packets are for.
    fn add_sinks(&mut self) {
        let [one, other] = Sink::ALL.map(Sink::device);
        self.ip += &format!("link add {one} mtu 65535 type veth peer name {other} mtu 65535\n");
        for sink in Sink::ALL {
            self.ip += &format!("link set {} up\n", sink.device());
            self.tc += &shaping::sink(sink);
        }
    }
}
