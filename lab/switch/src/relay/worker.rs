//! One thread of a switch. It takes turns at its own partitions, and when idle, at any other that has fallen behind.
//!
//! A flow belongs to one partition for good, and a partition is with one thread at a time, so helping never
//! reorders packets.

use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use lanebreak_udp::Doorbell;

use super::{Relay, spin};
use crate::medium::Medium;
use crate::{Threads, Waiting};

/// How many turns a thread takes at a partition that is behind before it looks at its others. That spreads the cost
/// of moving the partition between cores.
const TURNS_WHILE_BEHIND: usize = 8;

/// A partition's relay, for any thread of its lane to take.
pub(crate) struct SharedRelay<'a, M> {
    relay: CachePadded<Mutex<Relay<'a, M>>>,
    /// Written only when it changes, so that idle threads can watch it for nothing.
    is_behind: CachePadded<AtomicBool>,
}

impl<'a, M: Medium> SharedRelay<'a, M> {
    pub(crate) fn new(relay: Relay<'a, M>) -> Self {
        Self { relay: Mutex::new(relay).into(), is_behind: AtomicBool::new(false).into() }
    }

    /// Takes a turn, or several while the partition is behind, unless another thread has it. Says whether there was
    /// work.
    fn serve(&self) -> io::Result<bool> {
        let Ok(mut relay) = self.relay.try_lock() else { return Ok(false) };
        let worked = relay.turn()?;
        for _ in 1..TURNS_WHILE_BEHIND {
            if !relay.is_behind() || !relay.turn()? {
                break;
            }
        }
        if self.is_behind.load(Relaxed) != relay.is_behind() {
            self.is_behind.store(relay.is_behind(), Relaxed);
        }
        Ok(worked)
    }
}

pub(crate) struct Worker<'w, 'a, M> {
    /// All the partitions of this thread's lane.
    lane: &'w [SharedRelay<'a, M>],
    own: Range<usize>,
    waiting: Waiting,
}

impl<'w, 'a, M: Medium> Worker<'w, 'a, M> {
    pub(crate) fn new(lane: &'w [SharedRelay<'a, M>], threads: Threads, thread: usize) -> Self {
        let each = lane.len() / threads.count;
        Self { lane, own: thread * each..(thread + 1) * each, waiting: threads.waiting }
    }

    /// Relays until `stop` is set. Whoever sets it must ring `doorbell`.
    pub(crate) fn run(&self, stop: &AtomicBool, doorbell: &Doorbell) -> io::Result<()> {
        let own = &self.lane[self.own.clone()];
        if self.waiting != Waiting::Poll {
            // Such a thread has one partition, and keeps it.
            let mut relay = spin::lock(&own[0].relay);
            while !stop.load(Relaxed) {
                if !relay.turn()? {
                    relay.idle(self.waiting, doorbell);
                }
            }
            return Ok(());
        }
        own.iter().for_each(|shared| spin::lock(&shared.relay).flights.touch());
        // A thread with one partition would only hand it back and forth with its helper.
        let others = [&self.lane[self.own.end..], &self.lane[..self.own.start]]
            .map(|others| if own.len() > 1 { others } else { &[] });
        while !stop.load(Relaxed) {
            if !serve_each(own.iter())? {
                serve_each(others.into_iter().flatten().filter(|shared| shared.is_behind.load(Relaxed)))?;
            }
        }
        Ok(())
    }
}

/// Says whether any had work.
fn serve_each<'w, 'a: 'w, M: Medium + 'w>(
    mut relays: impl Iterator<Item = &'w SharedRelay<'a, M>>,
) -> io::Result<bool> {
    relays.try_fold(false, |worked, shared| Ok(shared.serve()? || worked))
}
