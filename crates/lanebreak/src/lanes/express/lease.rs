//! A partition's [`Reading`] as one atomic word, which any thread may advance.
//!
//! What must stay true: once all threads have returned, the background thread's watch on the socket agrees with the state,
//! in whatever order their system calls took effect. `tests/hand_over.rs` checks that under every interleaving.

use std::sync::atomic::Ordering::SeqCst;

use lanebreak_proto::Time;
use lanebreak_proto::reading::{Input, Reading};

use super::sync::AtomicU64;

/// The two low bits tell the state, and the rest are its time.
pub(super) struct Lease(AtomicU64);

impl Lease {
    pub fn new() -> Self {
        Self(AtomicU64::new(encode(Reading::Background)))
    }

    pub fn get(&self) -> Reading {
        decode(self.0.load(SeqCst))
    }

    /// Advances the state. If it changes, `set_alarm` must set the background thread's alarm, and `watch` must start or stop
    /// that thread's watch.
    pub fn apply(&self, now: Time, input: Input, set_alarm: impl FnOnce(), watch: impl Fn(bool)) {
        let next = |word| Some(encode(decode(word).next(now, input))).filter(|&next| next != word);
        let Ok(before) = self.0.fetch_update(SeqCst, SeqCst, next).map(decode) else { return };
        // The alarm comes first, so that a thread that stops in between leaves the socket watched.
        set_alarm();
        let (mut is_watched, mut wanted) = (before.is_watched(), before.next(now, input).is_watched());
        while wanted != is_watched {
            watch(wanted);
            (is_watched, wanted) = (wanted, self.get().is_watched());
        }
    }
}

fn encode(reading: Reading) -> u64 {
    match reading {
        Reading::Background => 0,
        Reading::Idle => 1,
        Reading::Leased(until) => until.0 << 2 | 2,
        Reading::Overdue(until) => until.0 << 2 | 3,
    }
}

fn decode(word: u64) -> Reading {
    match word & 3 {
        0 => Reading::Background,
        1 => Reading::Idle,
        2 => Reading::Leased(Time(word >> 2)),
        _ => Reading::Overdue(Time(word >> 2)),
    }
}
