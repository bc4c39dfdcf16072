//! Spares a server's own thread its looks, which cost a lightly loaded server a tenth of its processor time.
//!
//! That thread sleeps until its next look on an alarm, as on a watchdog timer. A reader that has answered its requests
//! takes the look itself, and if nothing is left undone it puts the alarm off. What must stay true: the alarm goes off
//! within [`TAKE_OVER_WITHIN`] of the last time that all was seen to be well.

use std::os::fd::AsFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::driver::LOOK_EVERY;
use lanebreak_udp::Alarm;
use smallvec::SmallVec;

use super::Partition;
use crate::closable::Closable;

/// As long as it takes otherwise, with one look that finds a reader's last sign and one that finds none.
const TAKE_OVER_WITHIN: Duration = LOOK_EVERY.saturating_mul(2);
/// A reader's look takes two system calls, so it is not taken more often than this.
const MIN_GAP: Duration = Duration::from_millis(1);

pub(super) struct Looks {
    /// Ends the sleep of the endpoint's first thread. Closed if the kernel would not give one.
    pub alarm: Closable<Alarm>,
    not_before: AtomicU64,
}

impl Looks {
    pub fn new() -> Self {
        Self { alarm: Alarm::new().map_or_else(|_| Closable::closed(), Closable::new), not_before: 0.into() }
    }
}

impl Partition {
    pub(super) fn put_off_look(&self) {
        let (lane, now) = (&self.lanes().express, self.lanes().clock.now());
        let Looks { alarm, not_before } = &lane.looks;
        if now.0 < not_before.load(Relaxed) {
            return;
        }
        let Some(alarm) = alarm.get() else { return };
        not_before.store((now + MIN_GAP).0, Relaxed);
        // Where the endpoint's thread dozes it watches the socket, and a visitor wakes it. Calls set timers that need
        // every look, so no look is put off while any are being made.
        let (callers, servers) = lane.partitions.split_at(lane.each);
        let awake = servers.iter().filter(|server| !server.presence.is_dozing());
        if callers.iter().all(|caller| caller.presence.is_dozing())
            && lane.partitions.iter().all(|each| !each.has_backlog() && each.due() > now + TAKE_OVER_WITHIN)
            && let sockets =
                SmallVec::<[_; 16]>::from_iter(awake.filter_map(|server| server.port.socket.get()))
            && !lanebreak_udp::any_readable(sockets.iter().map(AsFd::as_fd))
        {
            alarm.set(TAKE_OVER_WITHIN);
        }
    }
}
