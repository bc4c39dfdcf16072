//! Which cores lie near each other.
//!
//! A packet on loopback is a handful of cache lines that move between cores, and a move between sockets or chiplets
//! costs over twice as much. A VM does not show where its cores lie, so this measures it.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;

use super::{Seat, Waiting};

/// A distance is the quickest of so many bursts, of so many round trips.
const BURSTS: usize = 3;
const TRIPS: usize = 16;
/// The survey is given up after this long. An idle machine needs far less, and on a busy one nearness hardly matters.
const PATIENCE: Duration = Duration::from_millis(500);

/// Keeps every core awake until it is dropped, with a thread that yields to any other. A hypervisor may move a core
/// that sleeps, so without this the distances could change before the run's own threads had begun to poll.
pub struct KeepAwake(Arc<Survey>);

impl Drop for KeepAwake {
    fn drop(&mut self) {
        self.0.is_over.store(true, Release);
    }
}

/// The cores, in an order in which each is as near as can be to all before it. If the survey runs out of time,
/// they keep the order that they had.
pub fn nearest_first(cores: &[usize]) -> (Vec<usize>, KeepAwake) {
    let survey = Arc::new(Survey::new(cores.len()));
    let start = |(own, &core)| {
        let (survey, (tell, told)) = (survey.clone(), mpsc::channel());
        thread::spawn(move || {
            Seat { cores: vec![core], waiting: Waiting::Polls }.take();
            let _ = tell.send(survey.take_part(own));
            while !survey.is_over.load(Acquire) {
                thread::yield_now();
            }
        });
        told
    };
    let answers: Vec<_> = cores.iter().enumerate().map(start).collect();
    let distances: Option<Vec<_>> = answers.iter().map(|told| told.recv().ok()?).collect();
    let order = distances
        .map_or(cores.to_vec(), |distances| gather(&distances).into_iter().map(|at| cores[at]).collect());
    (order, KeepAwake(survey))
}

/// Orders the rows of a table of distances: the most central first, and then always the nearest to those before.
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
    is_over: AtomicBool,
    deadline: Instant,
}

impl Survey {
    fn new(threads: usize) -> Self {
        Self {
            cells: (0..threads).map(|_| CachePadded::default()).collect(),
            turn: AtomicUsize::new(0),
            is_over: AtomicBool::new(false),
            deadline: Instant::now() + PATIENCE,
        }
    }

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
