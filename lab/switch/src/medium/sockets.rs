//! A switch's UDP sockets in 127/8, and the addresses that packets have there.
//!
//! See [`AddressPlan`] for who listens where. A packet from a host's port `i` to a host's port `j` comes in at the
//! switch's port `j` and leaves from the switch's port `i`, so both survive any number of switches. A batch comes
//! in by GRO and goes out by GSO from the same memory.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanebreak_udp::{Batch, Envelope, Options, Socket};

use super::translation::Translation;
use super::{Arrival, DropCount, Received};
use crate::addresses::{FIRST_LOOPBACK_HOST, HOST_PORTS, SWITCH_PORTS, nth_ip};
use crate::config::Partition;
use crate::model::{Ecn, Flow, IPV4_UDP_HEADER_BYTES};
use crate::{AddressPlan, Config, Lane};

/// As much as the kernel will give. What overflows it is lost outside the model.
const SOCKET_BUFFER_BYTES: usize = 256 << 20;

/// How long to wait for a port to come free, as it does a little after its last owner is killed.
const BIND_PATIENCE: Duration = Duration::from_millis(500);

/// How long to wait for the kernel to stamp arrivals. A switch works without, but cannot make up for a late read.
const STAMP_PATIENCE: Duration = Duration::from_secs(2);

/// One partition's use of the sockets. It alone reads those of its lane that have its number.
pub(super) struct Sockets {
    /// By port, then by partition of the port's lane.
    groups: Arc<[Vec<Socket>]>,
    /// For each host of the rack.
    translations: Arc<[Translation]>,
    plan: AddressPlan,
    rack: usize,
    pub(super) partition: Partition,
}

impl Sockets {
    /// Binds the switch's first `ports` ports. Returns a share for each partition, lane by lane.
    pub(super) fn open(config: &Config, ports: u16) -> io::Result<Vec<Self>> {
        let first_port = config.plan.switch_port(config.rack);
        let group = |port| bind_group(first_port + port, config.partitions(Lane::of_port(port)).len());
        let groups = (0..ports).map(group).collect::<io::Result<Arc<[_]>>>()?;
        await_stamps()?;
        let translations =
            Arc::from_iter(config.plan.fabric().hosts_in(config.rack).map(|_| Translation::default()));
        let share = |partition| Self {
            translations: Arc::clone(&translations),
            groups: groups.clone(),
            plan: config.plan.clone(),
            rack: config.rack,
            partition,
        };
        Ok(Lane::ALL.into_iter().flat_map(|lane| config.partitions(lane)).map(share).collect())
    }

    /// The ports that this partition reads.
    pub(super) fn own_ports(&self) -> impl Iterator<Item = u16> + use<> {
        (self.first_own_port()..self.groups.len() as u16).step_by(Lane::ALL.len())
    }

    pub(super) fn first_own_port(&self) -> u16 {
        self.partition.lane.first_port()
    }

    /// This partition's socket at `port`. For a port of the other lane, which it only sends from, it borrows one.
    pub(super) fn at(&self, port: u16) -> &Socket {
        let group = &self.groups[usize::from(port)];
        &group[self.partition.number % group.len()]
    }

    /// Reads one batch that came to `port`.
    pub(super) fn receive(&self, port: u16, frame: &mut [u8]) -> io::Result<Received> {
        let Some(batch) = self.at(port).receive_into(frame)? else { return Ok(Received::Nothing) };
        Ok(self.describe(&batch, port).into())
    }

    /// Sends `bytes` to the flow's host, or to that host's switch if that is another.
    pub(super) fn send(
        &self,
        flow: Flow,
        segment_bytes: usize,
        (dscp, ecn): (u8, Ecn),
        bytes: &[u8],
    ) -> io::Result<()> {
        let (from, to) = self.ends(flow);
        let envelope =
            Envelope { to: SocketAddr::V4(to), from: Some((*from.ip()).into()), segment_bytes, dscp, ecn };
        self.at(flow.source_port).send(&envelope, bytes)
    }

    /// The addresses that a packet leaves this switch with.
    pub(super) fn ends(&self, flow: Flow) -> (SocketAddrV4, SocketAddrV4) {
        let address = |host, port| SocketAddrV4::new(nth_ip(FIRST_LOOPBACK_HOST, host), port);
        let from = address(flow.source, self.plan.switch_port(self.rack) + flow.source_port);
        let translated = self.translation(flow.destination).filter(|_| flow.destination_port >= HOST_PORTS);
        let port = translated.and_then(|slots| slots.port_in(flow.destination_port));
        let port = port.unwrap_or(self.first_port_toward(flow.destination) + flow.destination_port);
        (from, address(flow.destination, port))
    }

    /// Only a host of this rack has one here.
    fn translation(&self, host: usize) -> Option<&Translation> {
        self.translations.get(host.wrapping_sub(self.plan.fabric().hosts_in(self.rack).start))
    }

    pub(super) fn kernel_drops(&self) -> DropCount {
        let (groups, ports, number) =
            (self.groups.clone(), Vec::from_iter(self.own_ports()), self.partition.number);
        Box::new(move || ports.iter().map(|&port| groups[usize::from(port)][number].kernel_drops()).sum())
    }

    /// The first of the ports at which this switch meets `host`: the host's own, or those of the host's switch.
    fn first_port_toward(&self, host: usize) -> u16 {
        let rack = self.plan.fabric().rack_of(host);
        if rack == self.rack { self.plan.host_port() } else { self.plan.switch_port(rack) }
    }

    fn describe(&self, batch: &Batch, destination_port: u16) -> Option<Arrival> {
        let host_at = |ip| self.plan.host_counting_from(FIRST_LOOPBACK_HOST, ip);
        let (source, destination) = (host_at(batch.from.ip())?, host_at(batch.to?)?);
        let mut source_port = batch.from.port().wrapping_sub(self.first_port_toward(source));
        if let Some(slots) = self.translation(source).filter(|_| source_port >= HOST_PORTS) {
            source_port = slots.slot_of(batch.from.port(), Lane::of_port(destination_port));
        }
        (source_port < SWITCH_PORTS).then_some(Arrival {
            flow: Flow { source, destination, source_port, destination_port },
            dscp: batch.dscp,
            ecn: batch.ecn,
            header_bytes: IPV4_UDP_HEADER_BYTES as usize,
            payload: 0..batch.bytes.len(),
            segment_bytes: batch.segment_bytes,
            stamp: batch.arrived,
        })
    }
}

/// A socket on `port` for each of `partitions`. The kernel picks among them by a hash of both hosts' addresses, which
/// spreads a fan-out and a fan-in alike, and keeps each flow's packets in order.
fn bind_group(port: u16, partitions: usize) -> io::Result<Vec<Socket>> {
    let options = Options {
        receive_buffer_bytes: SOCKET_BUFFER_BYTES,
        local_addresses: true,
        share_port: true,
        ..Options::default()
    };
    // Sharing the port with a switch that still runs would split the rack in two.
    bind(port, &Options::default())?;
    let group = (0..partitions).map(|_| bind(port, &options)).collect::<io::Result<Vec<_>>>()?;
    group.iter().try_for_each(Socket::stamp_arrivals)?;
    group[0].steer_by_both_ends(partitions)?;
    Ok(group)
}

/// Waits until packets are stamped as they arrive. The kernel begins that some time after it is first asked to,
/// and until then stamps them as they are read, which would hold a port back by as long as its thread was late.
fn await_stamps() -> io::Result<()> {
    let probe = Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), &Options::default())?;
    probe.stamp_arrivals()?;
    let envelope =
        Envelope { to: probe.local_addr(), from: None, segment_bytes: 1, dscp: 0, ecn: Ecn::NotEct };
    let (start, mut frame) = (Instant::now(), [0; 64]);
    while start.elapsed() < STAMP_PATIENCE {
        probe.send(&envelope, &[0])?;
        let read_at = SystemTime::now();
        if probe.receive_into(&mut frame)?.and_then(|batch| batch.arrived).is_some_and(|at| at < read_at) {
            break;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn bind(port: u16, options: &Options) -> io::Result<Socket> {
    let start = Instant::now();
    loop {
        match Socket::bind((Ipv4Addr::UNSPECIFIED, port).into(), options) {
            Ok(socket) => return Ok(socket),
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && start.elapsed() < BIND_PATIENCE => {
                std::thread::sleep(Duration::from_millis(1));
            }
            Err(error) => {
                return Err(io::Error::new(
                    error.kind(),
                    format!("the switch cannot use UDP port {port}: {error}"),
                ));
            }
        }
    }
}
