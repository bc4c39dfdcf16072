//! When a host was running, in its own words. Nobody watches a host on a machine of its own, so it signs this
//! book many times a second, and the gaps between its signatures are its kills and pauses.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use lanebreak_workload::{Action, Event, Host, MS, Target};
use zerocopy::FromBytes;

/// A shorter gap is the machine being busy, which excuses nothing.
const PAUSE_NS: u64 = 250 * MS;
const ROOM: usize = 4096;

/// A stretch of the trace through which one process ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shift {
    /// Whether the process is new, rather than back from a pause.
    pub is_start: bool,
    pub began_ns: u64,
    pub ended_ns: u64,
}

#[derive(FromBytes)]
struct ShiftSlot {
    is_start: AtomicU64,
    began_ns: AtomicU64,
    ended_ns: AtomicU64,
}

#[derive(FromBytes)]
pub struct Logbook {
    count: AtomicU64,
    slots: [ShiftSlot; ROOM],
}

impl Logbook {
    /// A new process serves from `now_ns` on.
    pub fn start(&self, now_ns: u64) {
        self.begin(true, now_ns);
    }

    /// The process is running at `now_ns`. Returns since when it has been, without a pause.
    pub fn sign(&self, now_ns: u64) -> u64 {
        let last = self.used().last().expect("a process starts before it signs");
        if now_ns > last.ended_ns.load(Relaxed) + PAUSE_NS {
            self.begin(false, now_ns);
            return now_ns;
        }
        last.ended_ns.store(now_ns, Relaxed);
        last.began_ns.load(Relaxed)
    }

    pub fn shifts(&self) -> impl Iterator<Item = Shift> {
        self.used().iter().map(|slot| Shift {
            is_start: slot.is_start.load(Relaxed) != 0,
            began_ns: slot.began_ns.load(Relaxed),
            ended_ns: slot.ended_ns.load(Relaxed),
        })
    }

    /// How many processes have started.
    pub fn starts(&self) -> u32 {
        self.shifts().filter(|shift| shift.is_start).count() as u32
    }

    fn begin(&self, is_start: bool, now_ns: u64) {
        let slot = self.slots.get(self.used().len()).expect("a host is not stopped thousands of times");
        slot.is_start.store(is_start.into(), Relaxed);
        slot.began_ns.store(now_ns, Relaxed);
        slot.ended_ns.store(now_ns, Relaxed);
        self.count.fetch_add(1, Release);
    }

    fn used(&self) -> &[ShiftSlot] {
        &self.slots[..self.count.load(Acquire) as usize]
    }
}

/// The times up to `end_ns` at which `host` was not running, given all its shifts in order.
pub fn outages(host: Host, shifts: &[Shift], end_ns: u64) -> Vec<Event> {
    let closing = Shift { is_start: true, began_ns: end_ns, ended_ns: end_ns };
    let mut seen_ns = 0;
    let gap = |shift: &Shift| {
        let action = if shift.is_start { Action::Kill } else { Action::Pause };
        let began_ns = std::mem::replace(&mut seen_ns, shift.ended_ns);
        let event = Event { action, target: Target::One(host.0), began_ns, ended_ns: shift.began_ns };
        (began_ns < shift.began_ns).then_some(event)
    };
    shifts.iter().chain([&closing]).filter_map(gap).collect()
}
