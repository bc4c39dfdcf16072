//! Sends what a pass has sealed, with help if that would take long.
//!
//! A step is one system call for each peer. Where those are slow, as behind a virtual switch, or where there are hundreds, most
//! of the step's time goes on them. So when they would take longer than it takes to wake a thread, they are *shared*: any thread
//! that comes to the partition sends some.

use std::io::ErrorKind;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_queue::SegQueue;
use lanebreak_proto::driver::SHARE_ABOVE;
use lanebreak_proto::{Priority, Transmit};
use lanebreak_udp::{Datagrams, Ecn, Envelope};

use super::cork;
use super::neighbours::Neighbours;
use super::port::Port;
use crate::clock::Clock;

#[derive(Default)]
pub(super) struct Sender {
    pub shared: SegQueue<(Transmit, Box<[u8]>)>,
    /// A moving average of the time that one send takes.
    send_ns: AtomicU64,
    pub failed_sends: AtomicU64,
}

/// The sockets and settings by which a partition sends.
pub(super) struct Egress<'a> {
    pub clock: Clock,
    pub port: &'a Port,
    /// Takes the first path's packets while those for unresolved `neighbours` fill the port's own socket.
    pub reserve: &'a Port,
    pub neighbours: &'a Neighbours,
    pub dscp: &'a [u8; Priority::COUNT],
}

impl Sender {
    pub fn per_send(&self) -> Duration {
        Duration::from_nanos(self.send_ns.load(Relaxed))
    }

    /// If the socket is full the packets are lost, unless they may take its reserve. Megabytes are then waiting to leave, and the
    /// next hop would drop them too.
    pub fn send(&self, egress: &Egress<'_>, transmit: &Transmit, bytes: &[u8]) {
        let Egress { clock, port, reserve, neighbours, dscp } = *egress;
        let (began, Some(first)) = (clock.now(), port.socket.get()) else { return };
        let other = port.source_ports.as_ref().and_then(|ports| ports.for_sending(began, transmit.source()));
        let envelope = Envelope {
            to: transmit.to,
            from: transmit.from.filter(|_| port.address.ip().is_unspecified()),
            segment_bytes: transmit.segment_bytes,
            dscp: transmit.dscp(dscp),
            ecn: if transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct },
        };
        let send = |socket: &dyn Datagrams| socket.send(&envelope, bytes);
        let sent =
            send(other.as_ref().map_or(&*first, |port| port.socket(0))).or_else(|error| match &other {
                _ if error.kind() != ErrorKind::WouldBlock
                    || !neighbours.may_pass(began, transmit.to.ip()) =>
                {
                    Err(error)
                }
                Some(port) => send(port.spare()),
                None => send(&*reserve.socket.get().ok_or(error)?),
            });
        if sent.is_err() {
            self.failed_sends.fetch_add(1, Relaxed);
        }
        // A longer send lost its core.
        let took = (clock.now() - began).min(SHARE_ABOVE);
        cork::on_send(clock.instant(began), took);
        self.send_ns.store((15 * self.send_ns.load(Relaxed) + took.as_nanos() as u64) / 16, Relaxed);
    }
}
