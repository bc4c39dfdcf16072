//! Switches on threads of the test, and hosts that speak plain UDP.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lanebreak_switch::model::{Ecn, Fabric};
use lanebreak_switch::{AddressPlan, Config, Lane, Panel, Reservation, Statistics, run_until};
use lanebreak_udp::{Doorbell, Envelope, Options, Socket, wait};
use tempfile::TempDir;

/// How long a busy machine may take over something that should be immediate.
pub const PATIENCE: Duration = Duration::from_secs(20);

/// The payload of a packet that is 1,000 bytes on the wire.
pub const PAYLOAD_BYTES: usize = 934;

/// Two racks of four, with links that take a millisecond over such a packet.
pub fn slow_fabric() -> Fabric {
    Fabric { hosts_per_rack: 4, link_bits_per_second: 8_000_000, ..Fabric::default() }
}

pub fn fast_fabric() -> Fabric {
    Fabric { hosts_per_rack: 4, ..Fabric::default() }
}

pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "never happened: {what}");
        thread::sleep(Duration::from_millis(1));
    }
}

pub struct Network {
    switches: Vec<Option<Running>>,
    pub configs: Vec<Config>,
    pub panels: Vec<Panel>,
    pub plan: AddressPlan,
    _held: (Reservation, TempDir),
}

struct Running(Arc<AtomicBool>, Option<JoinHandle<()>>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
        let ended = self.1.take().unwrap().join();
        assert!(ended.is_ok() || thread::panicking(), "the switch failed");
    }
}

impl Network {
    pub fn start(fabric: Fabric) -> Self {
        Self::start_with(AddressPlan::reserve(fabric).unwrap(), |_| {})
    }

    pub fn start_with((plan, reservation): (AddressPlan, Reservation), adjust: impl Fn(&mut Config)) -> Self {
        let (fabric, folder) = (*plan.fabric(), TempDir::new_in("/dev/shm").unwrap());
        let config = |rack: usize| Config::new(plan.clone(), rack, folder.path().join(rack.to_string()));
        let mut configs: Vec<_> = (0..fabric.racks).map(config).collect();
        configs.iter_mut().for_each(adjust);
        let panels = configs.iter().map(|config| Panel::create(&config.panel, &fabric, config.rack).unwrap());
        let (panels, switches) = (panels.collect(), configs.iter().map(|_| None).collect());
        let mut network = Self { switches, configs, panels, plan, _held: (reservation, folder) };
        (0..fabric.racks).for_each(|rack| network.start_switch(rack));
        network
    }

    pub fn stop_switch(&mut self, rack: usize) {
        self.switches[rack] = None;
    }

    pub fn start_switch(&mut self, rack: usize) {
        let (config, stop) = (self.configs[rack].clone(), Arc::new(AtomicBool::new(false)));
        let (starts, stopped) = (self.panels[rack].starts(), stop.clone());
        let thread = thread::spawn(move || run_until(&config, |_| {}, &stopped).unwrap());
        self.switches[rack] = Some(Running(stop, Some(thread)));
        eventually("the switch starts", || self.panels[rack].starts() > starts);
    }

    pub fn statistics(&self, rack: usize) -> Statistics {
        self.panels[rack].statistics()
    }

    /// Runs `open` on the port of `host`, where the sockets that it opens will stay.
    pub fn on_host<T: Send>(&self, host: usize, open: impl FnOnce() -> T + Send) -> T {
        let entered = || self.plan.enter(host).map(|()| open()).unwrap();
        thread::scope(|scope| scope.spawn(entered).join().unwrap())
    }

    pub fn host(&self, number: usize, lane: Lane) -> Host {
        self.host_on_port(number, lane as u16)
    }

    /// A host that sends from this port of its own to the same of others, both counted from the first.
    pub fn host_on_port(&self, number: usize, port: u16) -> Host {
        let address = on_port(self.plan.bind_address(number), port);
        let socket = self.on_host(number, || Socket::bind(address, &Options::default()).unwrap());
        Host { socket, plan: self.plan.clone(), number, port }
    }
}

pub fn on_lane(address: SocketAddr, lane: Lane) -> SocketAddr {
    on_port(address, lane as u16)
}

pub fn on_port(address: SocketAddr, port: u16) -> SocketAddr {
    (address.ip(), address.port() + port).into()
}

pub struct Host {
    pub socket: Socket,
    pub plan: AddressPlan,
    pub number: usize,
    pub port: u16,
}

#[derive(Debug)]
pub struct Packet {
    pub from: SocketAddr,
    pub dscp: u8,
    pub ecn: Ecn,
    pub bytes: Vec<u8>,
}

impl Packet {
    pub fn number(&self) -> u16 {
        u16::from_be_bytes([self.bytes[0], self.bytes[1]])
    }
}

/// The payload of packet `number`.
pub fn payload(number: u16) -> Vec<u8> {
    number.to_be_bytes().repeat(PAYLOAD_BYTES / 2)
}

impl Host {
    pub fn envelope(&self, to: usize, priority: u8) -> Envelope {
        let to = on_port(self.plan.peer_address(self.number, to), self.port);
        Envelope { to, from: None, segment_bytes: PAYLOAD_BYTES, dscp: priority << 3, ecn: Ecn::Ect0 }
    }

    /// Sends the packets with these numbers, in as few batches as can be.
    pub fn send(&self, to: usize, priority: u8, numbers: std::ops::Range<u16>) {
        self.socket
            .send(&self.envelope(to, priority), &numbers.flat_map(payload).collect::<Vec<_>>())
            .unwrap();
    }

    /// Waits for at least `count` packets.
    pub fn receive(&self, count: usize) -> Vec<Packet> {
        let (mut packets, mut frame, start) = (Vec::new(), vec![0; 1 << 16], Instant::now());
        let doorbell = Doorbell::new().unwrap();
        while packets.len() < count {
            assert!(start.elapsed() < PATIENCE, "only {} of {count} packets came", packets.len());
            wait([self.socket.as_fd()], None, &doorbell, Some(PATIENCE));
            let Some(batch) = self.socket.receive_into(&mut frame).unwrap() else { continue };
            let (from, dscp, ecn) = (batch.from, batch.dscp, batch.ecn);
            let packet = |bytes: &[u8]| Packet { from, dscp, ecn, bytes: bytes.to_vec() };
            packets.extend(batch.bytes.chunks(batch.segment_bytes).map(packet));
        }
        packets
    }

    pub fn receive_numbers(&self, count: usize) -> Vec<u16> {
        self.receive(count).iter().map(Packet::number).collect()
    }
}
