//! What both lanes do around their socket: send, wait for work, and publish their numbers.

use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanebreak_proto::{MAX_BATCH_BYTES, Priority, Time, Transmit};
use lanebreak_udp::{Ecn, Envelope, Socket};

use super::Mailbox;
use super::hellos::Hellos;
use crate::{Polling, Stats};

/// How long a lane polls after its last work before it sleeps: a few round trips, or the gaps in steady traffic.
const POLL_FOR: Duration = Duration::from_micros(150);
/// Waking takes about this long, so a nearer timer is polled for.
const WAKING: Duration = Duration::from_micros(20);
/// A yield that takes this long gave a whole time slice to another thread. A lane that sleeps is woken much sooner.
const CROWDED_YIELD: Duration = Duration::from_micros(500);
/// After such a yield, a lane does without polling for this long.
const CROWDED_FOR: Duration = Duration::from_millis(100);
const PUBLISH_EVERY: Duration = Duration::from_millis(1);

pub(super) struct Wire {
    pub socket: Socket,
    /// Only the express lane has these.
    pub hellos: Option<Hellos>,
    /// Where the protocol writes what it sends.
    pub buffer: Box<[u8; MAX_BATCH_BYTES]>,
    dscp: [u8; Priority::COUNT],
    polling: Polling,
    worked_at: Time,
    crowded_until: Time,
    /// When the published numbers should next be brought up to date, if they are stale.
    pub publish_at: Option<Time>,
    failed_sends: u64,
}

impl Wire {
    pub fn new(
        socket: Socket,
        hellos: Option<Hellos>,
        dscp: [u8; Priority::COUNT],
        polling: Polling,
    ) -> Self {
        let buffer = Box::new([0; MAX_BATCH_BYTES]);
        Self {
            socket,
            hellos,
            buffer,
            dscp,
            polling,
            worked_at: Time(0),
            crowded_until: Time(0),
            publish_at: None,
            failed_sends: 0,
        }
    }

    /// Sends from the buffer. Returns `false` if the socket is full. Any other failure is as good as a loss.
    pub fn send(&mut self, transmit: &Transmit) -> bool {
        let envelope = Envelope {
            to: transmit.to,
            from: None,
            segment_bytes: transmit.segment_bytes,
            dscp: self.dscp[transmit.priority.level()],
            ecn: if transmit.ecn_capable { Ecn::Ect0 } else { Ecn::NotEct },
        };
        match self.socket.send(&envelope, &self.buffer[..transmit.bytes]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
            Err(_) => self.failed_sends += 1,
            Ok(()) => {}
        }
        true
    }

    pub fn worked(&mut self, now: Time) {
        self.expect_work_at(now);
        self.changed(now);
    }

    /// The lane is not to sleep until a little after `at`.
    pub fn expect_work_at(&mut self, at: Time) {
        self.worked_at = self.worked_at.max(at);
    }

    /// The lane's numbers may have changed, though there is no reason to expect more work soon.
    pub fn changed(&mut self, now: Time) {
        self.publish_at.get_or_insert(now + PUBLISH_EVERY);
    }

    /// Publishes the lane's numbers if it is time to, and nobody is reading them.
    pub fn publish(&mut self, now: Time, place: &Mutex<Stats>, stats: impl FnOnce() -> Stats) {
        if self.publish_at.is_some_and(|at| now >= at)
            && let Ok(mut place) = place.try_lock()
        {
            *place = Stats {
                kernel_drops: self.socket.kernel_drops()
                    + self.hellos.as_ref().map_or(0, |hellos| hellos.socket().kernel_drops()),
                failed_sends: self.failed_sends,
                ..stats()
            };
            self.publish_at = None;
        }
    }

    /// Ends a turn that found nothing to do. `due` gives the lane's next timer; `blocked` is whether a send waits.
    pub fn rest<T>(
        &mut self,
        now: Time,
        mailbox: &Mailbox<T>,
        blocked: bool,
        due: impl FnOnce() -> Option<Time>,
    ) {
        match self.polling {
            Polling::Forever => {}
            Polling::Briefly if now >= self.worked_at + POLL_FOR || now < self.crowded_until => {
                let left = due().into_iter().chain(self.publish_at).min().map(|at| at - now);
                if left.is_none_or(|left| left > WAKING) {
                    mailbox.sleep(&self.socket, self.hellos.as_ref().map(Hellos::socket), blocked, left);
                }
            }
            Polling::Briefly => {
                let began = Instant::now();
                std::thread::yield_now();
                if began.elapsed() > CROWDED_YIELD {
                    self.crowded_until = now + CROWDED_FOR;
                }
            }
            Polling::Yielding => std::thread::yield_now(),
        }
    }
}
