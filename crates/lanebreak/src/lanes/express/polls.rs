//! Policy: which waiters poll the socket before they sleep.
//!
//! A waiter that polls needs no waking, and on a busy core it keeps the rest of its time slice. But polling is wasted
//! if the handler is slow, or if the server needs the poller's core. So waiters poll for as long as one in three or
//! more gets its reply that way, and only a few at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use lanebreak_proto::Time;
use lanebreak_proto::driver::POLL_FOR;

/// Steps overlap, and each of their waiters needs a seat. Pollers never get more than half of the cores.
const MAX_SEATS: usize = 3;
/// A poll in vain costs one credit, and one that succeeds earns this many.
const EARNED: u8 = 2;
/// A server that loses its core for a time slice fails several polls in a row, which this must outlast.
const MAX_CREDIT: u8 = 32;
/// With no credit left, one wait in this many still polls, to learn whether that pays again.
const TRY_EVERY: u8 = 64;

/// One wait's polling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Polls {
    #[default]
    NotBegun,
    Until(Time),
    Over,
}

/// The pollers of one partition.
pub(super) struct Pollers {
    /// Until when each is taken. A seat is a lease, since a future may never be polled again.
    seats: [AtomicU64; MAX_SEATS],
    credit: AtomicU8,
    waits_without_credit: AtomicU8,
}

impl Default for Pollers {
    /// There is credit to begin with, since the first calls wait for their sessions and so fail their polls.
    fn default() -> Self {
        Self { seats: Default::default(), credit: (MAX_CREDIT / 2).into(), waits_without_credit: 0.into() }
    }
}

impl Pollers {
    /// For a waiter that still waits. Returns whether it should poll once more.
    pub fn go_on(&self, polls: &mut Polls, now: Time, cores: usize) -> bool {
        *polls = match *polls {
            Polls::NotBegun if self.take_seat(now, cores) => Polls::Until(now + POLL_FOR * (1 + 2 * lanebreak_udp::trial::on(17) as u32)),
            Polls::Until(until) if now < until => *polls,
            Polls::Until(_) => {
                self.credit.store(self.credit.load(Relaxed).saturating_sub(1), Relaxed);
                Polls::Over
            }
            _ => Polls::Over,
        };
        *polls != Polls::Over
    }

    /// What a waiter was waiting for has come.
    pub fn end(&self, polls: &mut Polls) {
        if let Polls::Until(until) = std::mem::replace(polls, Polls::Over) {
            self.seats.iter().any(|seat| seat.compare_exchange(until.0, 0, Relaxed, Relaxed).is_ok());
            self.credit.store((self.credit.load(Relaxed) + EARNED).min(MAX_CREDIT), Relaxed);
        }
    }

    /// Whether the next waiter is likely to get its reply by polling.
    pub fn succeed(&self) -> bool {
        self.credit.load(Relaxed) > MAX_CREDIT / 2
    }

    fn take_seat(&self, now: Time, cores: usize) -> bool {
        let lease = |until| (until <= now.0).then_some((now + POLL_FOR * (1 + 2 * lanebreak_udp::trial::on(17) as u32)).0);
        let is_trial = || self.waits_without_credit.fetch_add(1, Relaxed).is_multiple_of(TRY_EVERY);
        (self.credit.load(Relaxed) > 0 || is_trial())
            && self
                .seats
                .iter()
                .take(cores / 2)
                .any(|seat| seat.fetch_update(Relaxed, Relaxed, lease).is_ok())
    }
}

#[cfg(test)]
#[path = "polls_tests.rs"]
mod tests;
