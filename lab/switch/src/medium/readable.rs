//! Which of a partition's descriptors to read next. Each that has something gets one turn in each round.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};

/// The most descriptors in one round. The kernel gives the others their turn in the next.
const ROUND: usize = 16;

/// A set of descriptors, each known by a number. Readable itself while any of them is.
pub(super) struct Readable {
    epoll: Epoll,
    events: [EpollEvent; ROUND],
    /// The events that have not had their turn.
    round: Range<usize>,
}

impl Readable {
    pub(super) fn new() -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        Ok(Self { epoll, events: [EpollEvent::empty(); ROUND], round: 0..0 })
    }

    pub(super) fn add(&self, descriptor: impl AsFd, number: usize) -> io::Result<()> {
        Ok(self.epoll.add(descriptor, EpollEvent::new(EpollFlags::EPOLLIN, number as u64))?)
    }

    /// Asks the kernel which descriptors have something to read, without blocking.
    pub(super) fn begin_round(&mut self) -> io::Result<()> {
        self.round = 0..self.epoll.wait(&mut self.events, EpollTimeout::ZERO)?;
        Ok(())
    }

    pub(super) fn is_round_over(&self) -> bool {
        self.round.is_empty()
    }

    /// The number of the descriptor whose turn it is.
    pub(super) fn next_in_round(&mut self) -> Option<usize> {
        self.round.next().map(|event| self.events[event].data() as usize)
    }
}

impl AsFd for Readable {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.0.as_fd()
    }
}
