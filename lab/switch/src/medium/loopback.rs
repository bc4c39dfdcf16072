//! The medium that needs no root: UDP sockets that relay between addresses in 127/8.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use super::readable::Readable;
use super::sockets::Sockets;
use super::{Arrival, DropCount, Headers, Medium, Received, Run, ipv4};
use crate::Config;
use crate::addresses::HOST_PORTS;

pub(crate) struct Loopback {
    sockets: Sockets,
    /// Gives the port of a readable socket.
    readable: Readable,
}

impl Medium for Loopback {
    fn open(config: &Config) -> io::Result<Vec<Self>> {
        let watch = |sockets: Sockets| {
            let readable = Readable::new()?;
            sockets.own_ports().try_for_each(|port| readable.add(sockets.at(port), port.into()))?;
            Ok(Self { sockets, readable })
        };
        Sockets::open(config, HOST_PORTS)?.into_iter().map(watch).collect()
    }

    fn receive(&mut self, frame: &mut [u8]) -> io::Result<Received> {
        self.readable.next()?.map_or(Ok(Received::Nothing), |port| self.sockets.receive(port as u16, frame))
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

impl AsFd for Loopback {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.readable.as_fd()
    }
}
