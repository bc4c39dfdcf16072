//! A task's socket and timer: what it waits for, reads and sends.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use lanebreak_proto::{Read, Sends, Time};
use lanebreak_udp::{Ecn, Envelope, Inbox, Socket, Unshared, watch_with_tokio};
use tokio::io::unix::AsyncFd;
use tokio::time::Sleep;

use crate::clock::Clock;

/// One read takes so many batches. Their answers leave before the next.
const BATCHES_PER_READ: usize = 16;
const LONGEST_SLEEP: Duration = Duration::from_secs(3_600);

pub(super) struct Reader {
    pub clock: Clock,
    socket: Socket,
    readiness: AsyncFd<Unshared<OwnedFd>>,
    inbox: Inbox,
    timer: Pin<Box<Sleep>>,
    /// When the timer fires. It is seldom moved, since a needless pass costs less than that does at every step.
    wakes_at: Time,
    pub sends: Sends,
}

impl Reader {
    pub fn new(clock: Clock, socket: Socket) -> io::Result<Self> {
        let (readiness, timer) =
            (watch_with_tokio(socket.as_fd())?, Box::pin(tokio::time::sleep(Duration::ZERO)));
        let inbox = Inbox::eager(BATCHES_PER_READ);
        Ok(Self { clock, socket, readiness, inbox, timer, wakes_at: Time(0), sends: Sends::default() })
    }

    /// Reads, if the socket is readable or the timer has fired. A timer must not fire while the answer lies unread.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Read> {
        let (readiness, has_fired) =
            (self.readiness.poll_read_ready(cx), self.timer.as_mut().poll(cx).is_ready());
        if has_fired {
            self.wakes_at = Time::NEVER;
        } else if readiness.is_pending() {
            return Poll::Pending;
        }
        let before = self.clock.now();
        // An error leaves the inbox empty.
        _ = self.socket.receive(&mut self.inbox);
        if !self.inbox.emptied_socket() {
            return Poll::Ready(Read::Filled(before));
        }
        if let Poll::Ready(Ok(mut guard)) = readiness {
            guard.clear_ready();
        }
        Poll::Ready(Read::Emptied(before))
    }

    /// Gives `take` each packet that has just been read, with how long it waited, and where it came from and went to.
    pub fn for_each(&mut self, mut take: impl FnMut(Duration, (SocketAddr, SocketAddr), &[u8])) {
        let mut wall_clock = None;
        for batch in self.inbox.iter_mut() {
            let age = |stamp| wall_clock.get_or_insert_with(SystemTime::now).duration_since(stamp).ok();
            let (waited, to) =
                (batch.arrived.and_then(age).unwrap_or_default(), self.socket.destination_of(&batch));
            batch.bytes.chunks(batch.segment_bytes).for_each(|packet| take(waited, (batch.from, to), packet));
        }
    }

    /// Sends what a pass has sealed. What the socket refuses is lost as the network might lose it.
    pub fn send(&mut self) {
        let is_wildcard = self.socket.local_addr().ip().is_unspecified();
        for (transmit, bytes) in self.sends.drain() {
            let envelope = Envelope {
                to: transmit.to,
                from: transmit.from.filter(|_| is_wildcard),
                segment_bytes: transmit.segment_bytes,
                dscp: transmit.dscp(&std::array::from_fn(|level| (level as u8) << 3)),
                ecn: if transmit.is_ect() { Ecn::Ect0 } else { Ecn::NotEct },
            };
            _ = self.socket.send(&envelope, bytes);
        }
    }

    /// Has the timer fire no later than `due`.
    pub fn wake_by(&mut self, now: Time, due: Time) {
        let due = due.min(now + LONGEST_SLEEP);
        if due < self.wakes_at {
            self.wakes_at = due;
            self.timer.as_mut().reset(self.clock.instant(due).into());
        }
    }
}
