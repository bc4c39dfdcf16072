//! The medium for unmodified TCP and UDP: a TUN device for each host and lane.
//!
//! Between switches, a frame travels whole as one datagram, on the trunk: the first of its lane's [`Sockets`].

mod device;
mod frame;
pub(crate) mod namespaces;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::thread;
use std::time::{Duration, Instant};

use device::DropCounter;
use lanebreak_udp::{Doorbell, MAX_BATCH_BYTES};

use super::readable::Readable;
use super::sockets::Sockets;
use super::{Arrival, DropCount, Headers, Medium, Received, Run};
use crate::model::{Ecn, Flow};
use crate::{AddressPlan, Config, Lane};

/// Reading every device's drop count is too slow for each beat of the monitor.
const DROP_COUNT_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Tun {
    plan: AddressPlan,
    first_host: usize,
    /// This partition's queue on the device of each host in the rack. The kernel picks one for each connection.
    queues: Vec<File>,
    trunk: Sockets,
    /// Gives the index of a readable queue, or one past them for the trunk.
    readable: Readable,
    /// Held by one partition of the lane, since all of them share the devices.
    drop_counters: Vec<DropCounter>,
}

impl Tun {
    fn new(config: &Config, trunk: Sockets) -> io::Result<Self> {
        let (hosts, readable) = (config.plan.fabric().hosts_in(config.rack), Readable::new()?);
        readable.add(trunk.at(trunk.first_own_port()), hosts.len())?;
        let plan = config.plan.clone();
        Ok(Self { plan, first_host: hosts.start, queues: vec![], trunk, readable, drop_counters: vec![] })
    }

    /// Takes a queue of this lane's device in the calling thread's namespace.
    fn attach(&mut self) -> io::Result<()> {
        let name = namespaces::device_name(self.trunk.partition.lane);
        if self.trunk.partition.number == 0 {
            self.drop_counters.push(DropCounter::open(name)?);
        }
        let queue = device::attach(name)?;
        self.readable.add(&queue, self.queues.len())?;
        self.queues.push(queue);
        Ok(())
    }

    fn receive_from_trunk(&mut self, frame: &mut [u8]) -> io::Result<Received> {
        Ok(match self.trunk.receive(self.trunk.first_own_port(), frame)? {
            Received::Batch(Arrival { payload, stamp, .. }) => {
                frame::parse(&frame[payload], &self.plan).map(|arrival| Arrival { stamp, ..arrival }).into()
            }
            other => other,
        })
    }

    /// The longest frames are a few bytes more than a datagram holds.
    fn send_to_trunk(&self, arrival: &Arrival, frame: &mut [u8], run: &Run) -> io::Result<()> {
        let packets = run.packets.clone();
        if packets.len() > 1
            && arrival.payload.start + arrival.payload_of(packets.clone()).len() > MAX_BATCH_BYTES
        {
            let middle = packets.start.midpoint(packets.end);
            let mut send = |packets| self.send_to_trunk(arrival, frame, &Run { packets, ..*run });
            return send(packets.start..middle).and_then(|()| send(middle..packets.end));
        }
        let port = self.trunk.first_own_port();
        let flow = Flow { source_port: port, destination_port: port, ..arrival.flow };
        frame::with_run(arrival, frame, run, |part| {
            self.trunk.send(flow, part.len(), (arrival.dscp, Ecn::NotEct), part)
        })
    }
}

impl Medium for Tun {
    fn open(config: &Config) -> io::Result<Vec<Self>> {
        let trunks = Sockets::open(config, Lane::ALL.len() as u16)?;
        let mut media =
            trunks.into_iter().map(|trunk| Self::new(config, trunk)).collect::<io::Result<Vec<_>>>()?;
        let mut hosts = config.plan.fabric().hosts_in(config.rack);
        let attach = |host| {
            config.plan.enter(host)?;
            media.iter_mut().try_for_each(Self::attach)
        };
        // On a thread of its own, which need not find its way back from the hosts' namespaces.
        thread::scope(|scope| {
            scope.spawn(|| hosts.try_for_each(attach)).join().expect("attaching does not panic")
        })?;
        Ok(media)
    }

    fn receive(&mut self, frame: &mut [u8]) -> io::Result<Received> {
        if self.readable.is_round_over() {
            self.readable.begin_round()?;
        }
        let Some(index) = self.readable.next_in_round() else { return Ok(Received::Nothing) };
        let Some(mut queue) = self.queues.get(index) else {
            return self.receive_from_trunk(frame);
        };
        match queue.read(frame) {
            Ok(length) => Ok(frame::parse(&frame[..length], &self.plan).into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(Received::Nothing),
            Err(error) => Err(error),
        }
    }

    fn wait(&self, doorbell: &Doorbell, timeout: Option<Duration>) {
        lanebreak_udp::wait([self.readable.as_fd()], None, doorbell, timeout);
    }

    /// A corrupted packet is dropped here, as the checksum that offloading skips would have had it dropped.
    fn send(&mut self, arrival: &Arrival, frame: &mut [u8], run: &Run) -> io::Result<()> {
        if run.flip.is_some() {
            return Ok(());
        }
        match self.queues.get(arrival.flow.destination.wrapping_sub(self.first_host)) {
            Some(mut queue) => frame::with_run(arrival, frame, run, |part| queue.write(part)).map(drop),
            None => self.send_to_trunk(arrival, frame, run),
        }
    }

    fn headers(&self, arrival: &Arrival, frame: &[u8], run: &Run) -> Headers {
        frame::headers(arrival, frame, run)
    }

    fn kernel_drops(&mut self) -> DropCount {
        let (mut trunk, counters) = (self.trunk.kernel_drops(), std::mem::take(&mut self.drop_counters));
        let (mut devices, mut read_at) = (0, Instant::now());
        Box::new(move || {
            if read_at.elapsed() >= DROP_COUNT_INTERVAL {
                (devices, read_at) = (counters.iter().filter_map(DropCounter::read).sum(), Instant::now());
            }
            devices + trunk()
        })
    }
}
