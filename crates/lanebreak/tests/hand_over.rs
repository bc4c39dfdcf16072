//! A model check of the hand-over between threads, under the C++ memory model.
//!
//! The lock, the lease, the timer and a call's departure are the library's own files. The kernel is a mutex, and the code that joins
//! them is a short copy of the partition's.
#![allow(dead_code, reason = "the library's files are included whole")]

#[path = "../src/lanes/express/combiner.rs"]
mod combiner;
#[path = "../src/base/departure.rs"]
mod departure;
#[path = "../src/lanes/express/lease.rs"]
mod lease;
#[path = "common/loom_sync.rs"]
mod sync;
#[path = "../src/lanes/express/timer.rs"]
mod timer;

use std::sync::Arc;

use lanebreak_proto::Time;
use lanebreak_proto::reading::{GRACE, Input, LEASE, Reading};
use loom::sync::Mutex;

use self::combiner::Combiner;
use self::departure::Departure;
use self::lease::Lease;
use self::timer::Timer;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Sent,
    Refused,
    Dropped,
    ToldNotExecuted,
    ToldUnknown,
}

/// Its log is hidden from Loom, so that it orders nothing.
#[derive(Default)]
struct Call {
    departure: Departure,
    log: std::sync::Mutex<Vec<Event>>,
}

impl Call {
    fn note(&self, event: Event) {
        self.log.lock().unwrap().push(event);
    }

    fn expire(&self) {
        self.note(if self.departure.withdraw() { Event::ToldNotExecuted } else { Event::ToldUnknown });
    }

    fn check(&self) {
        let log = self.log.lock().unwrap().clone();
        assert!(log.contains(&Event::Dropped), "a command was left behind");
        assert!(!(log.contains(&Event::Sent) && log.contains(&Event::ToldNotExecuted)), "{log:?}");
        assert!(log.contains(&Event::Sent) || !log.contains(&Event::ToldUnknown), "{log:?}");
    }
}

struct Command(Arc<Call>);

impl Drop for Command {
    fn drop(&mut self) {
        self.0.note(Event::Dropped);
    }
}

struct Partition {
    combiner: Combiner<(), Command>,
    lease: Lease,
    timer: Timer,
    /// Whether the background thread watches the socket, and when its alarm goes off.
    kernel: Mutex<(bool, Time)>,
    calls: [Arc<Call>; 3],
}

impl Partition {
    fn new() -> Self {
        let (combiner, kernel) = (Combiner::new(()), Mutex::new((true, Time::NEVER)));
        Self { combiner, lease: Lease::new(), timer: Timer::new(), kernel, calls: Default::default() }
    }

    fn push(&self, call: usize) -> &Self {
        self.combiner.push(Command(self.calls[call].clone()));
        self
    }

    /// Returns whether another pass has been asked for.
    fn pass(&self) -> bool {
        let Some(held) = self.combiner.lock_or_ask() else { return false };
        for command in self.combiner.commands() {
            command.0.note(if command.0.departure.send() { Event::Sent } else { Event::Refused });
        }
        held.release()
    }

    fn drive(&self) {
        while self.pass() {}
    }

    /// The library waits for the lock. Loom tries every moment at which this could have got it.
    fn close(&self) {
        if let Some(held) = self.combiner.try_lock() {
            self.combiner.close(held);
        }
    }

    fn advance(&self, now: Time, input: Input) {
        let arm = |at| self.kernel.lock().unwrap().1 = at;
        let set_alarm = || self.timer.follow(now, || self.lease.get().check_at(), arm);
        self.lease.apply(now, input, set_alarm, |is_watched| self.kernel.lock().unwrap().0 = is_watched);
    }

    fn take_over(&self) {
        for now in [Time(0) + LEASE, Time(0) + LEASE + GRACE] {
            self.advance(now, Input::FoundWork(GRACE));
        }
        if self.lease.get() == Reading::Background {
            self.drive();
        }
    }

    fn check_that_the_background_thread_will_wake(&self) {
        let (reading, (is_watched, alarm)) = (self.lease.get(), *self.kernel.lock().unwrap());
        assert_eq!(is_watched, reading.is_watched(), "{reading:?}");
        // By the last check's time, the alarm may have gone off already.
        assert!(alarm <= reading.check_at().max(Time(0) + LEASE + GRACE), "{reading:?}, {alarm:?}");
    }
}

/// Runs `threads` at once on a partition that the application has a lease of, and then checks so many `calls`.
fn check(preemptions: usize, calls: usize, threads: &'static [fn(&Partition)]) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(preemptions);
    model.check(move || {
        let partition = Arc::new(Partition::new());
        partition.advance(Time(0), Input::Read(LEASE));
        let spawn = |run: &'static fn(&Partition)| {
            let partition = partition.clone();
            loom::thread::spawn(move || run(&partition))
        };
        let others = Vec::from_iter(threads[1..].iter().map(spawn));
        threads[0](&partition);
        others.into_iter().for_each(|other| other.join().unwrap());
        partition.calls[..calls].iter().for_each(|call| call.check());
        partition.check_that_the_background_thread_will_wake();
    });
}

#[test]
fn no_command_is_left_behind_whoever_holds_the_lock() {
    check(3, 3, &[|it| it.push(0).drive(), |it| it.push(1).drive(), |it| it.push(2).drive()]);
}

#[test]
#[should_panic(expected = "a command was left behind")]
fn the_check_catches_a_holder_that_ignores_a_request() {
    check(3, 2, &[|it| _ = it.push(0).pass(), |it| _ = it.push(1).pass()]);
}

#[test]
fn the_background_thread_is_left_watching_or_with_its_alarm_set_whoever_reads_calls_or_asks() {
    fn read(partition: &Partition) {
        partition.advance(Time(0) + LEASE, Input::Read(10 * LEASE));
    }
    check(3, 0, &[read, Partition::take_over, |it| it.advance(Time(0) + LEASE, Input::Shorten(LEASE))]);
    check(3, 0, &[read, Partition::take_over, |it| it.advance(Time(0) + LEASE, Input::Requested)]);
    check(3, 0, &[read, Partition::take_over, |it| it.advance(Time(0) + LEASE, Input::LoneRead)]);
}

#[test]
fn a_submit_a_takeover_an_expiry_and_a_close_together_leave_no_call_behind_and_no_outcome_false() {
    fn call_and_read(partition: &Partition) {
        partition.push(0).drive();
        partition.advance(Time(0) + LEASE, Input::Read(LEASE));
    }
    check(2, 1, &[call_and_read, Partition::take_over, |it| it.calls[0].expire(), Partition::close]);
}
