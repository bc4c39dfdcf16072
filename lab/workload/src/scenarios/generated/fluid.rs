//! Whether a load fits, by a fluid model of the links and the hosts.
//!
//! Each resource is a queue of work that drains at [`USABLE`] of its rate. A load fits if no resource is ever backlogged
//! for longer than [`LONGEST_BACKLOG_NS`]. Any order of service then ends each message within that time. So a request, a
//! slow handler and a response together take at most the 1.2 s that TCP is allowed, with the rest of the rate to spare.

use super::SPAN_NS;
use crate::{Action, Fault, Host, MS, Row, Topology, Workload};

const USABLE: f64 = 0.7;
const LONGEST_BACKLOG_NS: u64 = 500 * MS;
pub(super) const LONGEST_SERVICE_NS: u64 = 200 * MS;
const SLOT_NS: u64 = 5 * MS;
const SLOTS: usize = ((SPAN_NS + LONGEST_SERVICE_NS + LONGEST_BACKLOG_NS) / SLOT_NS) as usize + 1;

/// What a packet adds to its payload on the wire, for any of the transports.
const HEADER_BYTES: f64 = 130.0;
/// What one thread of a host spends on a message, and on each of its bytes.
const HOST: Cost = Cost { message_ns: 15_000.0, byte_ns: 0.7 };
/// The same for the lab's one machine, which does the work of every host and every switch.
const LAB: Cost = Cost { message_ns: 5_000.0, byte_ns: 0.7 };
/// The window that a sender is taken to have when jitter stretches its round trip.
const WINDOW_BYTES: f64 = 500_000.0;
/// The round trip that a sender is taken to have, without jitter, when loss cuts its window.
const ROUND_TRIP_NS: f64 = 200_000.0;

#[derive(Clone, Copy)]
struct Cost {
    message_ns: f64,
    byte_ns: f64,
}

#[derive(Clone)]
struct Resource {
    cost: Cost,
    /// The work that arrives in each slot.
    work_ns: Vec<f64>,
}

/// One direction of a link, and the other.
#[derive(Clone)]
struct Link {
    up: Resource,
    down: Resource,
}

#[derive(Clone)]
pub(super) struct Fluid {
    topology: Topology,
    /// By host.
    links: Vec<Link>,
    processors: Vec<Resource>,
    /// By rack.
    uplinks: Vec<Link>,
    lab: Resource,
}

impl Fluid {
    /// The workload's network with no traffic. Each of its faults but a pause is taken to last throughout.
    pub fn new(Workload { topology, faults, .. }: &Workload) -> Self {
        let mut fluid = Self {
            topology: topology.clone(),
            links: vec![Link::new(topology.link_gbps); topology.hosts() as usize],
            processors: vec![Resource::new(HOST); topology.hosts() as usize],
            uplinks: vec![Link::new(topology.uplink_gbps); topology.racks as usize],
            lab: Resource::new(LAB),
        };
        let worst =
            |action| faults.iter().filter(|it| it.action == action).map(|it| it.value).fold(0.0, f64::max);
        // A round trip may cross two ports with jitter, each twice.
        let round_trip_ns = ROUND_TRIP_NS + 4.0 * worst(Action::Jitter) * 1e3;
        for fault in faults {
            for host in fault.target.hosts(fault.action, topology) {
                fluid.hinder(host, fault, round_trip_ns);
            }
        }
        fluid
    }

    fn hinder(&mut self, host: Host, fault: &Fault, round_trip_ns: f64) {
        let Fault { action, value, .. } = *fault;
        let Link { up, down } = &mut self.links[host.index()];
        match action {
            Action::Busy => self.processors[host.index()].slow_by(1.0 + value / 100.0),
            // The transport is owed the share of one more stream.
            Action::Neighbour => down.slow_by(1.0 + value),
            Action::Jitter => {
                // A round trip may cross two such ports, each twice.
                let byte_ns = 4.0 * value * 1e3 / WINDOW_BYTES;
                [up, down].into_iter().for_each(|way| way.cost.byte_ns = way.cost.byte_ns.max(byte_ns));
            }
            Action::Loss => {
                // Mathis's law, for a packet that may cross two such ports.
                let byte_ns = round_trip_ns * (2.0 * value / 100.0).sqrt() / self.topology.mtu as f64;
                [up, down].into_iter().for_each(|way| way.cost.byte_ns = way.cost.byte_ns.max(byte_ns));
            }
            Action::Pause => {
                let stopped = [up, down, &mut self.processors[host.index()]];
                stopped.into_iter().for_each(|resource| resource.stop(fault.at_ns, fault.duration_ns));
            }
            _ => unreachable!("{action:?} is never drawn"),
        }
    }

    /// Adds these rows if the load then still fits, and returns whether it did.
    pub fn admit(&mut self, rows: &[Row]) -> bool {
        let mut with = self.clone();
        for row in rows {
            with.send(row.start_ns, row.src, row.dst, row.request_bytes);
            with.send(row.start_ns + row.service_ns, row.dst, row.src, row.response_bytes);
        }
        let links = with.links.iter().chain(&with.uplinks).flat_map(|link| [&link.up, &link.down]);
        let fits = links.chain(&with.processors).chain([&with.lab]).all(Resource::keeps_up);
        if fits {
            *self = with;
        }
        fits
    }

    fn send(&mut self, at_ns: u64, from: Host, to: Host, bytes: u32) {
        let packets = (f64::from(bytes) / (self.topology.mtu as f64 - HEADER_BYTES)).ceil();
        let add = |resource: &mut Resource| resource.add(at_ns, f64::from(bytes) + packets * HEADER_BYTES);
        add(&mut self.links[from.index()].up);
        add(&mut self.links[to.index()].down);
        add(&mut self.processors[from.index()]);
        add(&mut self.processors[to.index()]);
        add(&mut self.lab);
        let [near, far] = [from, to].map(|host| self.topology.rack_of(host) as usize);
        if near != far {
            add(&mut self.uplinks[near].up);
            add(&mut self.uplinks[far].down);
        }
    }
}

impl Link {
    fn new(gbps: f64) -> Self {
        let way = Resource::new(Cost { message_ns: 0.0, byte_ns: 8.0 / gbps });
        Self { up: way.clone(), down: way }
    }
}

impl Resource {
    fn new(cost: Cost) -> Self {
        Self { cost, work_ns: vec![0.0; SLOTS] }
    }

    fn slow_by(&mut self, factor: f64) {
        self.cost = Cost { message_ns: self.cost.message_ns * factor, byte_ns: self.cost.byte_ns * factor };
    }

    fn add(&mut self, at_ns: u64, wire_bytes: f64) {
        self.work_ns[(at_ns / SLOT_NS) as usize] += self.cost.message_ns + wire_bytes * self.cost.byte_ns;
    }

    fn stop(&mut self, at_ns: u64, duration_ns: u64) {
        self.work_ns[(at_ns / SLOT_NS) as usize] += USABLE * duration_ns as f64;
    }

    fn keeps_up(&self) -> bool {
        let (mut backlog_ns, mut backlogged_ns) = (0.0, 0);
        self.work_ns.iter().all(|work_ns| {
            backlog_ns = (backlog_ns + work_ns - USABLE * SLOT_NS as f64).max(0.0);
            backlogged_ns = if backlog_ns > 0.0 { backlogged_ns + SLOT_NS } else { 0 };
            backlogged_ns < LONGEST_BACKLOG_NS
        })
    }
}
