//! A few endpoints, each behind a FIFO of 10 Gbit/s unless a test changes it, with a script that decides each packet's fate.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;

pub use super::bulk_lane::Bulk;
use crate::*;

pub const US: Duration = Duration::from_micros(1);
pub const MS: Duration = Duration::from_millis(1);
pub const ECHO: Method = Method(1);
/// Answered only when a test does it.
pub const HOLD: Method = Method(2);
const ONE_WAY_DELAY: Duration = Duration::from_micros(10);

#[derive(Clone, Debug)]
pub struct Packet {
    /// Where its sender listens.
    pub from: SocketAddr,
    /// Which of the caller's ports it leaves from or goes to. Here, that of path `k` is `2k` above the first.
    pub path: Path,
    pub is_callers: bool,
    /// Where its receiver listens.
    pub to: SocketAddr,
    pub priority: Priority,
    /// By a table that has each priority's own number.
    pub dscp: u8,
    pub is_ect: bool,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// A packet from a caller's first port, or to it.
    pub fn new(from: SocketAddr, to: SocketAddr, bytes: Vec<u8>) -> Self {
        Self {
            from,
            path: Path::FIRST,
            is_callers: true,
            to,
            priority: Priority::TOP,
            dscp: 7,
            is_ect: false,
            bytes,
        }
    }

    /// What its IP and UDP headers say.
    pub fn addresses(&self) -> Addresses {
        let mut both = Addresses { from: self.from, to: self.to };
        let callers = if self.is_callers { &mut both.from } else { &mut both.to };
        callers.set_port(callers.port() + 2 * self.path.index() as u16);
        both
    }
}

/// How late each copy of a packet arrives. None is a loss.
pub type Fate = Vec<Duration>;

pub fn on_time() -> Fate {
    vec![Duration::ZERO]
}

pub struct Host {
    pub express: Express<usize>,
    pub bulk: Bulk,
    /// What outlives its process.
    pub memory: Arc<Mutex<Vec<u64>>>,
    pub frozen: bool,
    /// Its express lane takes packets, but what it has to send piles up, as when it reads faster than it can send.
    pub cannot_send: bool,
    /// How far its clock is ahead of the network's.
    pub ahead: Duration,
    /// How far it is behind, as the clock of a process that has started later is.
    pub behind: Duration,
    /// If not, every packet seems to have come to the wildcard.
    pub knows_its_address: bool,
    /// Express packets have spent this much of their lateness in its socket.
    pub socket_wait: Duration,
    port_idle_at: Time,
}

impl Host {
    fn take_report(&mut self, now: Time, handoff: ToExpress, loses_relayed: bool) {
        if !(loses_relayed && matches!(handoff.report, handoff::Report::Relay(_))) {
            self.express.handle_handoff(now, handoff);
        }
    }
}

pub struct Network {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub script: Box<dyn FnMut(&mut Packet) -> Fate>,
    /// Servers lose the bulk packets that their express lanes would carry. A script sees only the others as such.
    pub loses_relayed: bool,
    /// What every port really carries, whatever the endpoints were told.
    pub port_rate: Rate,
    /// Every packet that has been sent.
    pub sent: Vec<Packet>,
    /// Every request that has been dispatched, with its host.
    pub executed: Vec<(usize, Request)>,
    pub cancelled: Vec<RequestId>,
    pub longest_stall: Duration,
    /// Of the call that ended last.
    pub latest_timing: Timing,
    /// What the next host to start is given.
    pub config: Config,
    dispatched: BTreeSet<RequestId>,
    results: Vec<Option<(Time, Result<Bytes, Failure>)>>,
    in_flight: BTreeMap<(Time, usize), Packet>,
    serial: usize,
}

pub fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, host as u8], 7400))
}

pub fn host_at(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { unreachable!() };
    address.ip().octets()[3].into()
}

pub fn key(byte: u8) -> Key {
    Key::from([byte; 32])
}

pub fn payload(length: usize) -> Bytes {
    (0..length).map(|i| (i.wrapping_mul(0x9e37_79b9) >> 13) as u8 ^ length as u8).collect()
}

impl Network {
    pub fn new(hosts: usize) -> Self {
        Self::with(hosts, Config { link: Some(Rate::from_gbps(10.0)), ..Config::default() })
    }

    pub fn with(hosts: usize, config: Config) -> Self {
        let mut network = Self {
            now: Time(1_000_000_000),
            hosts: Vec::new(),
            script: Box::new(|_| on_time()),
            loses_relayed: false,
            port_rate: Rate::from_gbps(10.0),
            sent: Vec::new(),
            executed: Vec::new(),
            cancelled: Vec::new(),
            longest_stall: Duration::ZERO,
            latest_timing: Timing::default(),
            config,
            dispatched: BTreeSet::new(),
            results: Vec::new(),
            in_flight: BTreeMap::new(),
            serial: 0,
        };
        network.hosts = (0..hosts).map(|_| network.incarnate(key(1).into())).collect();
        network
    }

    /// A process on a new machine.
    pub fn incarnate(&mut self, keys: Keys) -> Host {
        self.incarnate_on(keys, Arc::default())
    }

    fn incarnate_on(&mut self, keys: Keys, memory: Arc<Mutex<Vec<u64>>>) -> Host {
        self.serial += 1;
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&(self.serial as u64).to_be_bytes());
        let mut express = Express::new(Config { ports: [7400, 7401], ..self.config.clone() }, keys, seed);
        express.keep_watermarks(&Watermarks::new(memory.clone()));
        Host {
            express,
            memory,
            bulk: Bulk::new(self.config.clone(), Box::new(Heap)),
            frozen: false,
            cannot_send: false,
            ahead: Duration::ZERO,
            behind: Duration::ZERO,
            knows_its_address: true,
            socket_wait: Duration::ZERO,
            port_idle_at: Time(0),
        }
    }

    pub fn restart(&mut self, host: usize) {
        self.hosts[host] = self.incarnate_on(key(1).into(), self.hosts[host].memory.clone());
    }

    /// Gives a host's address to another machine.
    pub fn replace(&mut self, host: usize) {
        self.hosts[host] = self.incarnate(key(1).into());
    }

    pub fn clock(&self, host: usize) -> Time {
        self.now + self.hosts[host].ahead - self.hosts[host].behind
    }

    pub fn new_call(&self, to: usize, method: Method, body: Bytes) -> NewCall {
        NewCall {
            peer: address(to),
            method,
            body: body.into(),
            issued: self.now,
            timeout: MAX_TIMEOUT,
            one_way: false,
            backup: None,
            fail_fast: false,
            movable: false,
            has_standby: false,
            doubts_backup: false,
            needs_member_now: false,
            held_ms: 0,
            idempotent: false,
            urgent: false,
            inner: false,
            into: None,
        }
    }

    pub fn start(&mut self, from: usize, call: NewCall) -> (usize, CallHandle) {
        self.results.push(None);
        let token = self.results.len() - 1;
        let now = self.clock(from);
        (token, self.hosts[from].express.call(now, call, token))
    }

    pub fn start_step(&mut self, from: usize, calls: Vec<NewCall>) -> Vec<usize> {
        self.start_step_with_handles(from, calls).into_iter().map(|(token, _)| token).collect()
    }

    pub fn start_step_with_handles(&mut self, from: usize, calls: Vec<NewCall>) -> Vec<(usize, CallHandle)> {
        let tokens = self.results.len()..self.results.len() + calls.len();
        self.results.resize(tokens.end, None);
        let (now, mut started) = (self.clock(from), Vec::new());
        self.hosts[from]
            .express
            .step(now, calls.into_iter().zip(tokens), |&token, handle| started.push((token, handle)));
        started
    }

    pub fn call(&mut self, from: usize, to: usize, method: Method, body: Bytes) -> usize {
        self.start(from, self.new_call(to, method, body)).0
    }

    pub fn connect(&mut self, from: usize, to: usize) -> usize {
        self.results.push(None);
        let (token, now) = (self.results.len() - 1, self.clock(from));
        self.hosts[from].express.connect(now, address(to), token);
        token
    }

    /// Makes one call that must succeed.
    pub fn echo(&mut self, from: usize, to: usize, length: usize) {
        let call = self.call(from, to, ECHO, payload(length));
        assert!(self.finish(call) == Ok(payload(length)), "{length} bytes did not come back");
    }

    pub fn has_ended(&self, call: usize) -> bool {
        self.results[call].is_some()
    }

    pub fn ended_at(&self, call: usize) -> Time {
        self.results[call].as_ref().expect("the call has ended").0
    }

    pub fn finish(&mut self, call: usize) -> Result<Bytes, Failure> {
        self.run_until(self.now + 2_000 * MS, |network| network.has_ended(call));
        self.results[call].clone().expect("every call ends within two seconds").1
    }

    pub fn run(&mut self, span: Duration) {
        self.run_until(self.now + span, |_| false);
    }

    pub fn inject(&mut self, packet: Packet, at: Time) {
        self.serial += 1;
        self.in_flight.insert((at, self.serial), packet);
    }

    /// Lets everything expire, and checks that it has.
    pub fn assert_nothing_is_left(mut self) {
        self.script = Box::new(|_| on_time());
        self.hosts.iter_mut().for_each(|host| host.frozen = false);
        self.run(Duration::from_secs(130));
        assert!(self.results.iter().all(Option::is_some));
        for host in &mut self.hosts {
            assert!(host.express.is_empty() && host.bulk.is_empty());
            assert_eq!((host.express.poll_timeout(), host.bulk.poll_timeout()), (None, None));
        }
    }

    pub fn run_until(&mut self, end: Time, done: impl Fn(&Self) -> bool) {
        let mut buffer = Box::new([0; MAX_BATCH_BYTES]);
        loop {
            (0..self.hosts.len()).for_each(|host| self.pass(host, &mut buffer));
            if done(self) || self.now >= end {
                return;
            }
            let running = self.hosts.iter_mut().filter(|host| !host.frozen);
            let timers = running
                .flat_map(|host| {
                    [host.express.poll_timeout(), host.bulk.poll_timeout()]
                        .map(|due| Some(due? + host.behind - host.ahead))
                })
                .flatten();
            let next = timers.chain(self.in_flight.keys().next().map(|&(at, _)| at)).min();
            self.now = next.unwrap_or(end).clamp(self.now, end);
            while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let packet = entry.remove();
                let Some(host) = self.hosts.get_mut(host_at(packet.to)).filter(|host| !host.frozen) else {
                    continue;
                };
                let (now, Addresses { from, to }) = (self.now + host.ahead - host.behind, packet.addresses());
                let to = if host.knows_its_address { to } else { ([0; 4], to.port()).into() };
                match packet.to.port() {
                    7400 => host.express.handle_stale_packet(now, host.socket_wait, from, to, &packet.bytes),
                    7401 => host.bulk.handle_packet(now, Addresses { from, to }, &packet.bytes, false),
                    _ => {}
                }
            }
        }
    }

    fn pass(&mut self, index: usize, buffer: &mut [u8; MAX_BATCH_BYTES]) {
        let (now, host) = (self.clock(index), &mut self.hosts[index]);
        if host.frozen {
            return;
        }
        host.bulk.handle_timeout(now);
        while let Some(handoff) = host.bulk.poll_handoff() {
            host.take_report(now, handoff, self.loses_relayed);
        }
        host.express.handle_timeout(now);
        while let Some(event) = host.express.poll_event() {
            match event {
                Event::Ended(call, result, timing) => {
                    assert!(self.results[call].replace((now, result)).is_none());
                    self.latest_timing = timing;
                }
                Event::Request(request) => {
                    match request.method {
                        ECHO => host.express.answer(
                            now,
                            request.id,
                            Answer::Response(request.body.clone().into()),
                        ),
                        HOLD => {}
                        _ => host.express.answer(now, request.id, Answer::Response(Bytes::new().into())),
                    }
                    assert!(self.dispatched.insert(request.id), "ran twice");
                    self.executed.push((index, request));
                }
                Event::Cancelled(id) => self.cancelled.push(id),
                Event::Announced { .. } | Event::LegFailed(..) | Event::Held(_) => {}
            }
        }
        while let Some(handoff) = host.express.poll_handoff() {
            host.bulk.handle_handoff(now, handoff);
        }
        while let Some(stall) = host.bulk.poll_stall() {
            self.longest_stall = self.longest_stall.max(stall.length);
        }
        while !self.hosts[index].cannot_send
            && let Some(transmit) = self.hosts[index].express.poll_transmit(now, buffer)
        {
            self.send(address(index), transmit, buffer);
        }
        while let Some(transmit) = self.hosts[index].bulk.poll_transmit(now, buffer) {
            self.send(bulk_address(address(index)), transmit, buffer);
        }
        // The bulk lane may have left grants for the express lane to carry.
        if let Some(handoff) = self.hosts[index].bulk.poll_handoff() {
            self.hosts[index].take_report(now, handoff, self.loses_relayed);
            self.pass(index, buffer);
        }
    }

    fn send(&mut self, from: SocketAddr, transmit: Transmit, buffer: &[u8]) {
        for bytes in buffer[..transmit.bytes].chunks(transmit.segment_bytes) {
            assert!(bytes.len() + 28 <= self.config.max_mtu());
            let (is_callers, mut path, mut to) = (transmit.from.is_none(), transmit.source(), transmit.to);
            if !is_callers && let Some(above @ 0..16) = to.port().checked_sub(7400) {
                path = Path::from_low_bits(above as u8 / 2);
                to.set_port(7400 + above % 2);
            }
            let mut packet = Packet {
                from,
                path,
                is_callers,
                to,
                priority: transmit.priority,
                dscp: transmit.dscp(&[0, 1, 2, 3, 4, 5, 6, 7]),
                is_ect: transmit.is_ect(),
                bytes: bytes.to_vec(),
            };
            self.sent.push(packet.clone());
            let Some(host) = self.hosts.get_mut(host_at(packet.to)) else { continue };
            host.port_idle_at = host.port_idle_at.max(self.now) + self.port_rate.time_for(bytes.len() + 66);
            let at = host.port_idle_at + ONE_WAY_DELAY;
            for lateness in (self.script)(&mut packet) {
                self.inject(packet.clone(), at + lateness);
            }
        }
    }
}
