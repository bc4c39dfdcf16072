//! A region's racks: every port, the cables between them, and what faults do to packets on the way.
//!
//! A port has one event on the agenda while it holds packets, and none otherwise. That event is a packet's
//! arrival at the far end of the cable, so a hop costs one event. With `kernel_ports`, a batch crosses the network as one
//! packet, and its cable is an event of its own.

mod cubic;
mod datagram;
mod depths;
mod line;
mod neighbours;
mod nonces;
mod shaper;

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use lanebreak_switch::DeliverySampler;
use lanebreak_switch::model::{
    Dice, Ecn, FAULTY_PATH, Fabric, Fate, Fault, Faults, Forwarder, Jitter, Priority,
};
use lanebreak_workload::{Counters, Delivery, Host, PortSamples, SECOND};
use slotmap::SlotMap;

pub(crate) use self::datagram::{Batch, LaneKind, PORTS, Packet, address_of, host_at, split};
use self::depths::Depths;
use self::line::Line;
use self::neighbours::Neighbours;
pub(crate) use self::neighbours::{SLOT_NS, StreamId};
use self::nonces::Nonces;
use crate::agenda::{Agenda, Event};
use crate::script::{Drops, Hold, Script};

slotmap::new_key_type! {
    /// A packet that was reordered, duplicated or saved for replay, that waits for its switch's forwarder, or that is
    /// coming from another region.
    pub(crate) struct HeldPacket;
}

/// The ports that a packet crosses, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Hop {
    FromHost,
    OutOfRack,
    IntoRack,
    ToHost,
}

/// A port: its kind, and the number of its host or path. Paths are numbered rack by rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PortId(Hop, u32);

/// What a held packet does next.
#[derive(Clone, Copy)]
enum Release {
    /// It has come down this port's cable.
    Cable(PortId),
    /// It has left this port, and met its faults.
    From(PortId),
    /// It has passed a forwarder, and joins this port.
    Into(PortId),
}

pub(crate) struct Network<'a> {
    /// The simulation's time at the trace's zero, once that is known.
    pub zero_ns: Option<u64>,
    /// The packets that are on their way to other regions, each with when it gets there.
    pub outbound: Vec<(u64, Packet)>,
    /// When bulk reached its hosts, as the lab's switch records it.
    pub deliveries: Vec<Delivery>,
    sampler: DeliverySampler,
    script: &'a Script<'a>,
    fabric: Fabric,
    /// By hop: the number of its first host or path.
    firsts: [u32; 4],
    /// By hop, then by host or path.
    lines: [Vec<Line>; 4],
    faults: Vec<Faults>,
    /// By host: from it, and to it.
    jitters: Vec<[Jitter; 2]>,
    /// These three are by rack.
    path_faults: Vec<Faults>,
    switch_is_dead: Vec<bool>,
    forwarders: Vec<Option<Forwarder>>,
    neighbours: Neighbours,
    nonces: Nonces,
    held: SlotMap<HeldPacket, (Release, Packet)>,
    dice: Dice,
    rng: Rng,
    drops: u64,
}

impl<'a> Network<'a> {
    pub fn new(script: &'a Script<'a>, racks: Range<u32>) -> Self {
        let fabric = fabric(script);
        let (first_host, hosts) =
            (racks.start * fabric.hosts_per_rack as u32, racks.len() * fabric.hosts_per_rack);
        let (first_path, paths) = (racks.start * fabric.paths as u32, racks.len() * fabric.paths);
        let seed = script.options.seed ^ u64::from(racks.start) << 32;
        let is_kernel = script.workload.topology.kernel_ports;
        let depths = Depths::new(script.workload.span_ns());
        let lines =
            |count, config| (0..count).map(|_| Line::new(config, is_kernel, depths.clone())).collect();
        Self {
            zero_ns: None,
            outbound: Vec::new(),
            deliveries: Vec::new(),
            sampler: DeliverySampler::default(),
            script,
            nonces: Nonces::default(),
            firsts: [first_host, first_path, first_path, first_host],
            lines: [
                lines(hosts, fabric.host_link()),
                lines(paths, fabric.uplink()),
                lines(paths, fabric.uplink()),
                lines(hosts, fabric.downlink()),
            ],
            faults: vec![Faults::default(); hosts],
            jitters: vec![Default::default(); hosts],
            path_faults: vec![Faults::default(); fabric.racks],
            forwarders: vec![fabric.forwarder(); fabric.racks],
            neighbours: Neighbours::new(fabric, is_kernel, seed),
            switch_is_dead: vec![false; fabric.racks],
            held: SlotMap::with_key(),
            dice: Dice::new(seed),
            rng: Rng::with_seed(!seed),
            drops: 0,
            fabric,
        }
    }

    pub fn set_fault(&mut self, host: Host, fault: Fault, percent: f64) {
        let port = self.port_of(host) - self.firsts[0];
        self.faults[port as usize].set(fault, percent);
    }

    pub fn set_jitter(&mut self, host: Host, most_ns: u64) {
        let port = self.port_of(host) - self.firsts[0];
        self.jitters[port as usize].iter_mut().for_each(|jitter| jitter.set(most_ns));
    }

    /// The number of the port that `host` shares with the other endpoints of its machine.
    fn port_of(&self, host: Host) -> u32 {
        self.script.workload.topology.machine_of(host).start
    }

    pub fn set_path_loss(&mut self, rack: u32, percent: f64) {
        self.path_faults[rack as usize].set(Fault::Loss, percent);
    }

    pub fn set_neighbours(&mut self, host: Host, streams: usize, agenda: &mut Agenda) {
        self.neighbours.set(host, streams, agenda);
    }

    /// Lets a neighbour's stream send.
    pub fn handle_stream(&mut self, stream: StreamId, agenda: &mut Agenda) {
        if let Some(packet) = self.neighbours.poll_transmit(stream, agenda) {
            self.forward(PortId(Hop::FromHost, packet.cargo.to.0), packet, agenda);
        }
    }

    /// The payload that the neighbours' streams delivered, by slot of [`SLOT_NS`].
    pub fn neighbour_bytes(&self) -> &BTreeMap<u64, u64> {
        &self.neighbours.delivered
    }

    /// A dead switch loses whatever reaches it, and whatever was to leave it.
    pub fn set_switch(&mut self, rack: u32, is_dead: bool) {
        self.switch_is_dead[rack as usize] = is_dead;
    }

    /// Puts a batch in its host's queue. Returns about when that will have been sent.
    pub fn send(&mut self, batch: &Batch, agenda: &mut Agenda) -> u64 {
        let port = PortId(Hop::FromHost, self.port_of(batch.from));
        assert!(
            batch.ip_bytes() <= self.fabric.mtu,
            "a packet of {} bytes exceeds the MTU",
            batch.ip_bytes()
        );
        if !self.script.middleboxes.is_empty() || self.script.hosts[0].config.tuning.always_stripes {
            split(batch.whole()).for_each(|packet| self.nonces.check(packet.cargo.bytes()));
        }
        match self.has_kernel_ports() {
            true => self.enqueue(port, batch.whole(), agenda),
            false => split(batch.whole()).for_each(|packet| self.enqueue(port, packet, agenda)),
        }
        let queued_bits = 8 * self.line(port).depth_by_priority().iter().sum::<u64>();
        agenda.now_ns() + queued_bits * SECOND / self.fabric.link_bits_per_second
    }

    fn has_kernel_ports(&self) -> bool {
        self.script.workload.topology.kernel_ports
    }

    /// Moves on the packet that has come down `port`'s cable. Returns it if it has reached its host.
    pub fn handle_arrival(&mut self, port: PortId, agenda: &mut Agenda) -> Option<Packet> {
        let (now_ns, lag_ns, line) = (agenda.now_ns(), self.lag_ns(port), self.line(port));
        line.planned_ns.take_if(|planned_ns| *planned_ns == now_ns)?;
        let packet = line.dequeue(now_ns - lag_ns);
        self.plan(port, agenda);
        match self.delay_ns(port) - lag_ns {
            0 => return self.arrive(port, packet?, agenda),
            ns => agenda.add(now_ns + ns, Event::Release(self.held.insert((Release::Cable(port), packet?)))),
        }
        None
    }

    /// Puts the port's next event on the agenda, unless it has one that is no later.
    fn plan(&mut self, port: PortId, agenda: &mut Agenda) {
        let (lag_ns, line) = (self.lag_ns(port), self.line(port));
        let Some(at_ns) = line.next_departure().map(|at_ns| agenda.now_ns().max(at_ns + lag_ns)) else {
            return;
        };
        if line.planned_ns.is_none_or(|planned_ns| at_ns < planned_ns) {
            line.planned_ns = Some(at_ns);
            agenda.add(at_ns, Event::Arrival(port));
        }
    }

    /// From a packet's leaving `port` to the port's event.
    fn lag_ns(&self, port: PortId) -> u64 {
        if self.has_kernel_ports() { 0 } else { self.delay_ns(port) }
    }

    fn arrive(&mut self, port: PortId, packet: Packet, agenda: &mut Agenda) -> Option<Packet> {
        let packet = match port.0 {
            Hop::FromHost | Hop::ToHost => self.impair(port, packet, agenda)?,
            Hop::OutOfRack | Hop::IntoRack if self.loses(port) => return None,
            Hop::OutOfRack if self.script.is_split() => {
                self.outbound.push((agenda.now_ns() + self.fabric.delay_ns, packet));
                return None;
            }
            Hop::OutOfRack | Hop::IntoRack => packet,
        };
        self.forward(port, packet, agenda)
    }

    /// Whether a `path_loss` fault takes the packet that has just left this port of an uplink.
    fn loses(&mut self, PortId(_, number): PortId) -> bool {
        let (rack, path) = (number as usize / self.fabric.paths, number as usize % self.fabric.paths);
        path == FAULTY_PATH && self.path_faults[rack].judge(&mut self.dice) == Fate::Lost
    }

    /// The port on `packet`'s path, out of `rack` or into it.
    fn uplink(&self, hop: Hop, rack: u32, packet: &Packet) -> PortId {
        PortId(hop, rack * self.fabric.paths as u32 + self.fabric.path_of(packet.cargo.flow()) as u32)
    }

    /// Takes a packet that another region has sent here.
    pub fn expect(&mut self, at_ns: u64, packet: Packet, agenda: &mut Agenda) {
        let port =
            self.uplink(Hop::OutOfRack, self.script.workload.topology.rack_of(packet.cargo.from), &packet);
        self.hold(port, packet, at_ns - agenda.now_ns(), agenda);
    }

    /// From a packet's leaving `port` to its arrival. Another region must hear of it while it is still in the cable.
    fn delay_ns(&self, port: PortId) -> u64 {
        if port.0 == Hop::OutOfRack && self.script.is_split() { 0 } else { self.fabric.delay_ns }
    }

    /// Like [`Self::handle_arrival`], for a packet that was held back.
    pub fn handle_release(&mut self, held: HeldPacket, agenda: &mut Agenda) -> Option<Packet> {
        match self.held.remove(held)? {
            (Release::Cable(port), packet) => return self.arrive(port, packet, agenda),
            (Release::From(port), packet) => return self.forward(port, packet, agenda),
            (Release::Into(port), packet) => self.enqueue(port, packet, agenda),
        }
        None
    }

    /// Applies the faults of the host whose link the packet has just crossed.
    fn impair(&mut self, port: PortId, mut packet: Packet, agenda: &mut Agenda) -> Option<Packet> {
        if let Some(replay) = self.script.replay.filter(|replay| self.rng.f64() < replay.share) {
            // Evenly in logarithm: as many come back within a call's life as after its session's.
            let delay_ns = (replay.latest_ns as f64 * 1e-6_f64.powf(self.rng.f64())) as u64;
            self.hold(port, packet.clone(), delay_ns, agenda);
        }
        let host = (port.1 - self.firsts[0]) as usize;
        let Fate::Passed { duplicated, delay_ns, flip } = self.faults[host].judge(&mut self.dice) else {
            return None;
        };
        let jitter = &mut self.jitters[host][usize::from(port.0 == Hop::ToHost)];
        let delay_ns = delay_ns + jitter.delay_ns(agenda.now_ns(), &mut self.dice);
        let delay_ns = delay_ns + self.held_ns(Host(port.1), agenda.now_ns());
        if let Some(flip) = flip {
            packet.cargo.damage(flip);
        }
        if duplicated {
            self.hold(port, packet.clone(), delay_ns, agenda);
        }
        if delay_ns == 0 {
            return Some(packet);
        }
        self.hold(port, packet, delay_ns, agenda);
        None
    }

    /// For how long one of the script's holds delays a packet on this host's link.
    fn held_ns(&mut self, host: Host, now_ns: u64) -> u64 {
        let Some(zero_ns) = self.zero_ns else { return 0 };
        let mut holds = self.script.holds.iter();
        let applies = holds.any(|hold| hold.host == host && hold.span_ns.contains(&(now_ns - zero_ns)));
        if applies && self.rng.bool() { self.rng.u64(..Hold::LONGEST_NS) } else { 0 }
    }

    fn hold(&mut self, port: PortId, packet: Packet, delay_ns: u64, agenda: &mut Agenda) {
        agenda
            .add(agenda.now_ns() + delay_ns, Event::Release(self.held.insert((Release::From(port), packet))));
    }

    fn forward(&mut self, PortId(hop, _): PortId, packet: Packet, agenda: &mut Agenda) -> Option<Packet> {
        let (from, to) = (packet.cargo.from, packet.cargo.to);
        let [near, far] = [from, to].map(|host| self.script.workload.topology.rack_of(host));
        let (switch, next) = match hop {
            Hop::FromHost if near == far => (near, Some(PortId(Hop::ToHost, self.port_of(to)))),
            Hop::FromHost => (near, Some(self.uplink(Hop::OutOfRack, near, &packet))),
            Hop::OutOfRack => (near, Some(self.uplink(Hop::IntoRack, far, &packet))),
            Hop::IntoRack => (far, Some(PortId(Hop::ToHost, self.port_of(to)))),
            Hop::ToHost => (far, None),
        };
        if self.switch_is_dead[switch as usize]
            || self.is_cut(from, to, agenda.now_ns())
            || self.is_filtered(&packet, agenda.now_ns())
        {
            return None;
        }
        match (next, packet.cargo.segment) {
            (None, None) => {
                self.note_delivery(&packet, agenda.now_ns());
                return Some(packet);
            }
            (None, Some(segment)) => self.neighbours.receive(
                segment,
                packet.cargo.packets,
                agenda.now_ns() - self.zero_ns.unwrap_or(0),
                agenda,
            ),
            (Some(next), _) if hop == Hop::OutOfRack => self.enqueue(next, packet, agenda),
            (Some(next), _) => self.cross_switch(switch, next, packet, agenda),
        }
        None
    }

    fn note_delivery(&mut self, Packet { cargo, .. }: &Packet, now_ns: u64) {
        let (from, to, at_ns) = (cargo.from, cargo.to, now_ns - self.zero_ns.unwrap_or(0));
        let seen = lanebreak_switch::Delivery { source: from.index(), destination: to.index(), at_ns };
        let is_bulk = cargo.lane == LaneKind::Bulk
            && cargo.bytes().len() >= lanebreak_switch::Delivery::LEAST_PAYLOAD_BYTES;
        if is_bulk && self.sampler.keeps(seen) {
            self.deliveries.push(Delivery { from, to, at_ns });
        }
    }

    fn cross_switch(&mut self, rack: u32, next: PortId, packet: Packet, agenda: &mut Agenda) {
        let now_ns = agenda.now_ns();
        match self.forwarders[rack as usize].as_mut().map(|forwarder| forwarder.admit(now_ns)) {
            None => self.enqueue(next, packet, agenda),
            Some(None) => self.drops += 1,
            Some(Some(turn_ns)) => {
                agenda.add(turn_ns, Event::Release(self.held.insert((Release::Into(next), packet))))
            }
        }
    }

    fn is_filtered(&self, packet: &Packet, now_ns: u64) -> bool {
        self.script.middleboxes.iter().any(|middlebox| {
            let is_there = [packet.cargo.from, packet.cargo.to].contains(&middlebox.host)
                && self.zero_ns.is_some_and(|zero_ns| now_ns >= zero_ns + middlebox.from_ns);
            is_there
                && match middlebox.drops {
                    Drops::Over { ip_bytes } => packet.ip_bytes > ip_bytes,
                    Drops::Marked => packet.priority != Priority::of_dscp(0) || packet.ecn != Ecn::NotEct,
                }
        })
    }

    fn is_cut(&self, from: Host, to: Host, now_ns: u64) -> bool {
        let Some(zero_ns) = self.zero_ns else { return false };
        let mut cuts = self.script.one_way_cuts.iter();
        cuts.any(|cut| (cut.from, cut.to) == (from, to) && cut.span_ns.contains(&(now_ns - zero_ns)))
    }

    fn enqueue(&mut self, port: PortId, packet: Packet, agenda: &mut Agenda) {
        let (now_ns, zero_ns, packets) = (agenda.now_ns(), self.zero_ns, packet.cargo.packets);
        let line = self.line(port);
        let was_idle = line.planned_ns.is_none();
        if !line.enqueue(now_ns, packet) {
            return self.drops += u64::from(packets);
        }
        if let Some(zero_ns) = zero_ns.filter(|_| !was_idle && port.0 != Hop::FromHost) {
            line.depths.observe(now_ns - zero_ns, line.depth_by_priority());
        }
        self.plan(port, agenda);
    }

    fn line(&mut self, PortId(hop, number): PortId) -> &mut Line {
        &mut self.lines[hop as usize][(number - self.firsts[hop as usize]) as usize]
    }

    /// Adds what the switches counted to `counters`, and gives the depths of their ports over time.
    pub fn into_samples(self, counters: &mut Counters) -> Vec<PortSamples> {
        let peak = |lines: &[Line]| lines.iter().map(Line::peak_bytes).max().unwrap_or(0);
        let [from_host, out_of_rack, into_rack, to_host] = self.lines;
        counters.switch_drops += self.drops;
        counters.peak_port_buffer_bytes = counters.peak_port_buffer_bytes.max(peak(&to_host));
        let uplink_bytes = peak(&out_of_rack).max(peak(&into_rack));
        for (name, bytes) in
            [("peak_host_queue_bytes", peak(&from_host)), ("peak_uplink_buffer_bytes", uplink_bytes)]
        {
            let most = counters.details.entry(name.into()).or_default();
            *most = bytes.max(*most);
        }

        let ([first_host, first_path, ..], paths) = (self.firsts, self.fabric.paths as u32);
        let name = |PortId(hop, number)| match hop {
            Hop::OutOfRack => format!("uplink {} out of rack {}", number % paths, number / paths),
            Hop::IntoRack => format!("uplink {} into rack {}", number % paths, number / paths),
            Hop::FromHost | Hop::ToHost => format!("to host {number}"),
        };
        let kinds = [
            (Hop::ToHost, first_host, to_host),
            (Hop::OutOfRack, first_path, out_of_rack),
            (Hop::IntoRack, first_path, into_rack),
        ];
        let ports = kinds.into_iter().flat_map(|(hop, first, lines)| {
            (first..)
                .zip(lines)
                .map(move |(number, line)| line.depths.into_samples(name(PortId(hop, number))))
        });
        ports.collect()
    }
}

fn fabric(script: &Script) -> Fabric {
    let topology = &script.workload.topology;
    Fabric {
        racks: topology.racks as usize,
        hosts_per_rack: topology.hosts_per_rack as usize,
        link_bits_per_second: (topology.link_gbps * 1e9) as u64,
        uplink_bits_per_second: (topology.uplink_gbps * 1e9) as u64,
        paths: topology.paths as usize,
        switch_packets_per_second: topology.switch_packets_per_s.map(|rate| rate.round() as u64),
        port_buffer_bytes: topology.port_buffer_bytes,
        uplink_buffer_bytes: topology.uplink_buffer_bytes,
        host_queue_bytes: topology.host_queue_bytes,
        ecn_threshold_bytes: if script.options.no_ecn { u64::MAX } else { topology.ecn_threshold_bytes },
        mtu: topology.mtu as u32,
        delay_ns: script.delay_ns(),
        priorities: !script.options.no_priorities,
    }
}
