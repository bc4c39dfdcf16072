//! Which cores lie near each other.
//!
//! A packet on loopback is a handful of cache lines that move between cores, and a move between sockets or chiplets
//! costs over twice as much. A VM does not show where its cores lie, so this measures it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;

use super::{Seat, Waiting};

/// A distance is the quickest of so many bursts, of so many round trips.
const BURSTS: usize = 3;
const TRIPS: usize = 16;
/// An idle machine needs a small part of this. On a busy one, nearness hardly matters.
const PATIENCE: Duration = Duration::from_millis(500);

/// The cores, in an order in which each is as near as can be to all before it.
pub fn nearest_first(cores: &[usize]) -> Vec<usize> {
    let (cells, turn) = (cores.iter().map(|_| CachePadded::default()).collect(), AtomicUsize::new(0));
    let survey = &Survey { cells, turn, deadline: Instant::now() + PATIENCE };
    let distances: Option<Vec<_>> = thread::scope(|scope| {
        let threads: Vec<_> = (cores.iter().enumerate())
            .map(|(own, &core)| {
                scope.spawn(move || {
                    Seat { cores: vec![core], waiting: Waiting::Polls }.take();
                    survey.take_part(own)
                })
            })
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("measuring does not panic")).collect()
    });
    distances.map_or(cores.to_vec(), |distances| gather(&distances).into_iter().map(|at| cores[at]).collect())
}

/// Begins with the most central, and adds the one that is nearest to those chosen.
pub(super) fn gather(distances: &[Vec<Duration>]) -> Vec<usize> {
    let (mut chosen, mut left) = (Vec::new(), Vec::from_iter(0..distances.len()));
    while !left.is_empty() {
        let company = if chosen.is_empty() { &left } else { &chosen };
        let distance =
            |&at: &usize| company.iter().map(|&other: &usize| distances[left[at]][other]).sum::<Duration>();
        let nearest = (0..left.len()).min_by_key(distance).expect("some are left");
        chosen.push(left.remove(nearest));
    }
    chosen
}

/// A thread on each core. They take turns to time the others, which clear their own cell whenever it is set.
struct Survey {
    cells: Vec<CachePadded<AtomicUsize>>,
    turn: AtomicUsize,
    deadline: Instant,
}

impl Survey {
    /// The distances from thread `own`, unless time ran out.
    fn take_part(&self, own: usize) -> Option<Vec<Duration>> {
        self.echo_until_turn(own, own)?;
        let distance = |other| if other == own { Some(Duration::ZERO) } else { self.distance_to(other) };
        let distances = (0..self.cells.len()).map(distance).collect();
        self.turn.store(own + 1, Release);
        self.echo_until_turn(own, self.cells.len())?;
        distances
    }

    fn echo_until_turn(&self, own: usize, turn: usize) -> Option<()> {
        self.spin_until(|| {
            if self.cells[own].load(Acquire) == 1 {
                self.cells[own].store(0, Release);
            }
            self.turn.load(Acquire) == turn
        })
    }

    fn distance_to(&self, other: usize) -> Option<Duration> {
        let burst = |_| {
            let began = Instant::now();
            for _ in 0..TRIPS {
                self.cells[other].store(1, Release);
                self.spin_until(|| self.cells[other].load(Acquire) == 0)?;
            }
            Some(began.elapsed())
        };
        (0..BURSTS).map(burst).min()?
    }

    fn spin_until(&self, mut done: impl FnMut() -> bool) -> Option<()> {
        /// Reading the clock takes about as long as what is being measured.
        const SPINS_A_LOOK: usize = 10_000;
        while !(0..SPINS_A_LOOK).any(|_| done()) {
            if Instant::now() > self.deadline {
                return None;
            }
        }
        Some(())
    }
}
