//! What one background thread sleeps on: the descriptors that it watches, an alarm and a doorbell.
//!
//! Other threads change the watch and move the alarm without waking it.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use lanebreak_udp::{Alarm, Doorbell};
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::timer::Timer;

/// Three for each partition, and a few more.
const MAX_EVENTS: usize = 64;

pub(crate) struct Poller {
    epoll: OwnedFd,
    pub doorbell: Doorbell,
    pub alarm: Alarm,
    pub(super) timer: Timer,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (epoll, doorbell, alarm) =
            (epoll::create(epoll::CreateFlags::CLOEXEC)?, Doorbell::new()?, Alarm::new()?);
        epoll::add(&epoll, doorbell.as_fd(), EventData::new_u64(0), EventFlags::IN | EventFlags::ET)?;
        epoll::add(&epoll, &alarm, EventData::new_u64(0), EventFlags::IN)?;
        Ok(Self { epoll, doorbell, alarm, timer: Timer::new() })
    }

    /// Starts or stops watching `descriptor`, which belongs to the port with this `index`. Either may be repeated.
    pub fn watch(&self, descriptor: BorrowedFd<'_>, index: usize, is_watched: bool) {
        let _ = match is_watched {
            true => epoll::add(&self.epoll, descriptor, EventData::new_u64(1 << index), EventFlags::IN),
            false => epoll::delete(&self.epoll, descriptor),
        };
    }

    /// Sleeps, if it `may_sleep`, until something happens. Returns a bit for each port that is readable, or `None` if nothing has happened.
    pub fn wait(&self, may_sleep: bool) -> Option<u64> {
        let (mut events, at_once) = ([MaybeUninit::uninit(); MAX_EVENTS], Timespec::default());
        // Only a signal makes it fail.
        let events = epoll::wait(&self.epoll, &mut events, (!may_sleep).then_some(&at_once));
        events.ok()?.0.iter().map(|event| event.data.u64()).reduce(|bits, bit| bits | bit)
    }
}
