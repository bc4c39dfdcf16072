//! The medium that needs no root: UDP sockets that relay between addresses in 127/8.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use lanebreak_udp::Doorbell;

use super::readable::Readable;
use super::sockets::Sockets;
use super::{Arrival, DropCount, Headers, Medium, Received, Run, ipv4};
use crate::Config;
use crate::addresses::SWITCH_PORTS;

pub(crate) struct Loopback {
    sockets: Sockets,
    /// The lane's ports but the first, which has the most traffic. That one is read in every round, unasked, since
    /// a socket that is watched costs more to send to.
    others: Readable,
}

impl Medium for Loopback {
    fn open(config: &Config) -> io::Result<Vec<Self>> {
        let watch = |sockets: Sockets| {
            let others = Readable::new()?;
            sockets.own_ports().skip(1).try_for_each(|port| others.add(sockets.at(port), port.into()))?;
            Ok(Self { sockets, others })
        };
        Sockets::open(config, SWITCH_PORTS)?.into_iter().map(watch).collect()
    }

    fn receive(&mut self, frame: &mut [u8]) -> io::Result<Received> {
        if self.others.is_round_over() {
            self.others.begin_round()?;
            match self.sockets.receive(self.sockets.first_own_port(), frame)? {
                Received::Nothing => {}
                something => return Ok(something),
            }
        }
        self.others
            .next_in_round()
            .map_or(Ok(Received::Nothing), |port| self.sockets.receive(port as u16, frame))
    }

    fn wait(&self, doorbell: &Doorbell, timeout: Option<Duration>) {
        let first = self.sockets.at(self.sockets.first_own_port());
        lanebreak_udp::wait([self.others.as_fd(), first.as_fd()], None, doorbell, timeout);
    }

    fn send(&mut self, arrival: &Arrival, frame: &mut [u8], run: &Run) -> io::Result<()> {
        let payload = &mut frame[arrival.payload_of(run.packets.clone())];
        run.flip.inspect(|flip| flip.apply(payload));
        let result = self.sockets.send(arrival.flow, arrival.segment_bytes, (arrival.dscp, run.ecn), payload);
        run.flip.inspect(|flip| flip.apply(payload));
        result
    }

    fn headers(&self, arrival: &Arrival, _frame: &[u8], run: &Run) -> Headers {
        let ((from, to), payload) =
            (self.sockets.ends(arrival.flow), arrival.payload_of(run.packets.clone()));
        ipv4::udp_headers(from, to, run.ecn.traffic_class(arrival.dscp), payload.len())
    }

    fn kernel_drops(&mut self) -> DropCount {
        self.sockets.kernel_drops()
    }
}
