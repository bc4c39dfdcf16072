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
use lanebreak_proto::{Priority, Time, Transmit};
use lanebreak_udp::{Ecn, Envelope, Socket};

use super::port::Port;
use super::{Lanes, cork};
use crate::base::clock::Clock;

/// The time of a send is averaged over about so many.
const AVERAGED_SENDS: u64 = 16;

#[derive(Default)]
pub(super) struct Sender {
    pub shared: SegQueue<(Transmit, Box<[u8]>)>,
    /// A moving average of the time that one send takes.
    send_ns: AtomicU64,
    pub failed_sends: AtomicU64,
}

impl Sender {
    pub fn per_send(&self) -> Duration {
        Duration::from_nanos(self.send_ns.load(Relaxed))
    }

    /// Sends each of `sends`. If the socket is full the packets are lost, unless they may take its reserve. Megabytes are then waiting
    /// to leave, and the next hop would drop them too.
    pub fn send<B: AsRef<[u8]>>(
        &self,
        lanes: &Lanes,
        port: &Port,
        sends: impl Iterator<Item = (Transmit, B)>,
    ) {
        let (began, Some(first)) = (lanes.clock.now(), port.socket.get()) else {
            return sends.for_each(drop);
        };
        let (express, is_wildcard, mut count) = (&lanes.express, port.address.ip().is_unspecified(), 0);
        let mut has_pages = false;
        for (transmit, bytes) in sends {
            (count, has_pages) = (count + 1, transmit.priority == Priority::SCHEDULED);
            lanes.bulk.count_express_sent(&transmit);
            if lanes.settings.carrier.send(&transmit, bytes.as_ref(), Some(&port.inlet)) {
                continue;
            }
            let other =
                port.source_ports.as_ref().and_then(|ports| ports.for_sending(began, transmit.source()));
            let envelope = Envelope {
                to: transmit.to,
                from: transmit.from.filter(|_| is_wildcard),
                segment_bytes: transmit.segment_bytes,
                dscp: transmit.dscp(&lanes.settings.dscp),
                ecn: if transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct },
            };
            let send = |socket: &Socket| socket.send(&envelope, bytes.as_ref());
            let sent =
                send(other.as_ref().map_or(&*first, |port| port.socket(0))).or_else(|error| match &other {
                    _ if error.kind() != ErrorKind::WouldBlock
                        || !express.neighbours.may_pass(began, transmit.to.ip()) =>
                    {
                        Err(error)
                    }
                    Some(port) => send(port.spare()),
                    // It takes the first path's packets while those for unresolved neighbours fill the port's own socket.
                    None => send(&*express.hellos.socket.get().ok_or(error)?),
                });
            if sent.is_err() {
                self.failed_sends.fetch_add(1, Relaxed);
            }
        }
        // Those say nothing of what a step's sends take.
        if !has_pages {
            self.on_sent(lanes.clock, began, count);
        }
    }

    fn on_sent(&self, clock: Clock, began: Time, count: u32) {
        let (mean, weight) = (self.send_ns.load(Relaxed), u64::from(count).min(AVERAGED_SENDS));
        // Sends that took longer lost their core.
        let took = (clock.now() - began).min(SHARE_ABOVE + (count.saturating_sub(1) * 4) * self.per_send());
        cork::on_send(clock.instant(began), took);
        let each = took.as_nanos() as u64 / u64::from(count.max(1));
        self.send_ns.store(((AVERAGED_SENDS - weight) * mean + weight * each) / AVERAGED_SENDS, Relaxed);
    }
}
