//! The medium that needs no root: a UDP socket that relays between addresses in 127/8.
//!
//! See [`AddressPlan`] for who listens where. A batch comes in by GRO and goes out by GSO from the same memory.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanebreak_udp::{Batch, Envelope, Options, Socket};

use super::{Arrival, DropCount, Headers, Medium, Received, Run, ipv4};
use crate::addresses::{FIRST_LOOPBACK_HOST, nth_ip};
use crate::model::{Ecn, IPV4_UDP_HEADER_BYTES};
use crate::{AddressPlan, Config, Lane};

/// As much as the kernel will give. What overflows it is lost outside the model.
const SOCKET_BUFFER_BYTES: usize = 256 << 20;

/// How long to wait for a port to come free, as it does a little after its last owner is killed.
const BIND_PATIENCE: Duration = Duration::from_millis(500);

/// How long to wait for the kernel to stamp arrivals. A switch works without, but cannot make up for a late read.
const STAMP_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Loopback {
    socket: Arc<Socket>,
    plan: AddressPlan,
    rack: usize,
    lane: Lane,
}

impl Loopback {
    /// One for each thread of `lane`. The kernel picks among them by a hash of both hosts' addresses, which
    /// spreads a fan-out and a fan-in alike, and keeps each pair's packets in order.
    pub(crate) fn open(config: &Config, lane: Lane) -> io::Result<Vec<Self>> {
        let port = lane.port(config.plan.switch_port(config.rack));
        let options = Options {
            receive_buffer_bytes: SOCKET_BUFFER_BYTES,
            local_addresses: true,
            share_port: true,
            ..Options::default()
        };
        // Sharing the port with a switch that still runs would split the rack in two.
        bind(port, &Options::default())?;
        let open_one = |_| {
            let socket = bind(port, &options)?;
            socket.stamp_arrivals()?;
            Ok(Self { socket: socket.into(), plan: config.plan.clone(), rack: config.rack, lane })
        };
        let media = (0..config.threads(lane).count).map(open_one).collect::<io::Result<Vec<_>>>()?;
        media[0].socket.steer_by_both_ends(media.len())?;
        await_stamps()?;
        Ok(media)
    }

    /// Sends `bytes` as one datagram, whatever their length, the way that `arrival` is going.
    pub(super) fn send_datagram(&self, arrival: &Arrival, bytes: &[u8]) -> io::Result<()> {
        self.socket
            .send(&Envelope { segment_bytes: bytes.len(), ..self.envelope(arrival, Ecn::NotEct) }, bytes)
    }

    fn envelope(&self, arrival: &Arrival, ecn: Ecn) -> Envelope {
        let (from, to) = self.ends(arrival);
        let (segment_bytes, dscp) = (arrival.segment_bytes, arrival.dscp);
        Envelope { to: SocketAddr::V4(to), from: Some((*from.ip()).into()), segment_bytes, dscp, ecn }
    }

    /// The addresses that a batch leaves this switch with.
    fn ends(&self, arrival: &Arrival) -> (SocketAddrV4, SocketAddrV4) {
        let address = |host, port| SocketAddrV4::new(nth_ip(FIRST_LOOPBACK_HOST, host), port);
        let from = address(arrival.source, self.socket.local_addr().port());
        (from, address(arrival.destination, self.port_toward(arrival.destination)))
    }

    /// The port at which this switch meets `host`: the host's own, or that of the host's switch.
    fn port_toward(&self, host: usize) -> u16 {
        let rack = self.plan.fabric().rack_of(host);
        self.lane.port(if rack == self.rack { self.plan.host_port() } else { self.plan.switch_port(rack) })
    }

    fn describe(&self, batch: &Batch) -> Option<Arrival> {
        let host_at = |ip| self.plan.host_counting_from(FIRST_LOOPBACK_HOST, ip);
        let (source, destination) = (host_at(batch.from.ip())?, host_at(batch.to?)?);
        (batch.from.port() == self.port_toward(source)).then_some(Arrival {
            source,
            destination,
            dscp: batch.dscp,
            ecn: batch.ecn,
            header_bytes: IPV4_UDP_HEADER_BYTES as usize,
            payload: 0..batch.bytes.len(),
            segment_bytes: batch.segment_bytes,
            stamp: batch.arrived,
        })
    }
}

impl Medium for Loopback {
    fn receive(&mut self, frame: &mut [u8]) -> io::Result<Received> {
        let Some(batch) = self.socket.receive_into(frame)? else { return Ok(Received::Nothing) };
        Ok(self.describe(&batch).into())
    }

    fn send(&mut self, arrival: &Arrival, frame: &mut [u8], run: &Run) -> io::Result<()> {
        let payload = &mut frame[arrival.payload_of(run.packets.clone())];
        run.flip.inspect(|flip| flip.apply(payload));
        let result = self.socket.send(&self.envelope(arrival, run.ecn), payload);
        run.flip.inspect(|flip| flip.apply(payload));
        result
    }

    fn headers(&self, arrival: &Arrival, _frame: &[u8], run: &Run) -> Headers {
        let ((from, to), payload) = (self.ends(arrival), arrival.payload_of(run.packets.clone()));
        ipv4::udp_headers(from, to, run.ecn.traffic_class(arrival.dscp), payload.len())
    }

    fn kernel_drops(&mut self) -> DropCount {
        let socket = self.socket.clone();
        Box::new(move || socket.kernel_drops())
    }
}

impl AsFd for Loopback {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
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
