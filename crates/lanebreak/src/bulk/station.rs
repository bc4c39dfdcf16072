//! A lane thread's station at its socket: where it sends, rests until there is work, and publishes its numbers.
//!
//! It owns the thread's sockets and send buffer. Only [`Station::rest`] may block.

use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanebreak_proto::{MAX_BATCH_BYTES, Priority, Time, Transmit};
use lanebreak_udp::{Ecn, Envelope, Inbox, Socket};

use super::mailbox::Mailbox;
use super::wakefulness::Wakefulness;
use crate::{Polling, Stats};

/// Waking takes about this long, so a lane does not sleep if its next timer is nearer than this.
const WAKING: Duration = Duration::from_micros(20);
const PUBLISH_EVERY: Duration = Duration::from_millis(1);
/// The longest that a timer is put off for a socket that is not empty, or for one that is too full to send
/// to.
pub(super) const MAX_TIMER_DELAY: Duration = Duration::from_millis(2);

/// How overdue a timer must be to fire after this read. While the socket has more, what seems lost may be in
/// it.
pub(super) fn timer_delay(inbox: &Inbox) -> Duration {
    if inbox.emptied_socket() { Duration::ZERO } else { MAX_TIMER_DELAY }
}

pub(super) struct Station {
    pub socket: Socket,
    /// Where the protocol writes what it sends.
    pub buffer: Box<[u8; MAX_BATCH_BYTES]>,
    dscp: [u8; Priority::COUNT],
    polling: Polling,
    pub wakefulness: Wakefulness,
    /// When the lane's numbers first came to differ from the published ones.
    changed_at: Option<Time>,
    failed_sends: u64,
}

impl Station {
    pub fn new(socket: Socket, dscp: [u8; Priority::COUNT], polling: Polling) -> Self {
        let buffer = Box::new([0; MAX_BATCH_BYTES]);
        Self {
            socket,
            buffer,
            dscp,
            polling,
            wakefulness: Wakefulness::new(),
            changed_at: None,
            failed_sends: 0,
        }
    }

    /// Sends from the buffer. Returns `false` if the socket is full. Any other failure is as good as a loss.
    pub fn send(&mut self, transmit: &Transmit) -> bool {
        let envelope = Envelope {
            to: transmit.to,
            from: transmit.from.filter(|_| self.socket.local_addr().ip().is_unspecified()),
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

    /// The lane has just handled mail or packets.
    pub fn worked(&mut self, now: Time) {
        self.wakefulness.worked(now);
        self.changed(now);
    }

    /// The lane's numbers may have changed, though there is no reason to expect more work soon.
    pub fn changed(&mut self, now: Time) {
        self.changed_at.get_or_insert(now);
    }

    /// When the published numbers should be brought up to date. A lane does that before it sleeps, since waking
    /// up for it would cost as much as serving a call.
    pub fn publish_at(&self) -> Option<Time> {
        let latest = self.changed_at? + PUBLISH_EVERY;
        Some(if self.polling == Polling::Briefly { latest.min(self.wakefulness.sleeps_at()) } else { latest })
    }

    /// Publishes the lane's numbers if it is time to, and nobody is reading them.
    pub fn publish(&mut self, now: Time, place: &Mutex<Stats>, stats: impl FnOnce() -> Stats) {
        if self.publish_at().is_some_and(|at| now >= at)
            && let Ok(mut place) = place.try_lock()
        {
            *place = Stats {
                kernel_drops: self.socket.kernel_drops(),
                failed_sends: self.failed_sends,
                ..stats()
            };
            self.changed_at = None;
        }
    }

    /// Spins, yields or sleeps after a turn that found nothing to do. `due` gives the lane's next timer. If a
    /// send is `blocked`, room in the socket ends the sleep too.
    pub fn rest<T>(
        &mut self,
        now: Time,
        mailbox: &Mailbox<T>,
        blocked: bool,
        due: impl FnOnce() -> Option<Time>,
    ) {
        match self.polling {
            Polling::Forever => {}
            Polling::Briefly if !self.wakefulness.should_poll(now) => {
                let left = due().into_iter().chain(self.publish_at()).min().map(|at| at - now);
                if left.is_none_or(|left| left > WAKING) {
                    mailbox.sleep(&self.socket, None, blocked, left);
                }
            }
            Polling::Briefly => {
                let began = Instant::now();
                std::thread::yield_now();
                self.wakefulness.yielded(now, began.elapsed());
            }
            Polling::Yielding => std::thread::yield_now(),
        }
    }
}
