//! What hosts write down as they go. Each record's state is stored last, so that a host killed at any
//! instruction leaves a record that is either whole or absent.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use lanebreak_workload::{CallRecord, Execution, Host, Outcome, Row};
use zerocopy::FromBytes;

/// What became of one call, at its caller.
#[derive(FromBytes)]
pub struct CallSlot {
    issued_ns: AtomicU64,
    ended_ns: AtomicU64,
    /// One of the constants below, or `ENDED` plus the outcome.
    state: AtomicU32,
}

impl CallSlot {
    const WAITING: u32 = 0;
    const ISSUED: u32 = 1;
    const UNCOMPARED: u32 = 2;
    const ENDED: u32 = 3;

    pub fn issue(&self, now_ns: u64) {
        self.issued_ns.store(now_ns, Relaxed);
        self.state.store(Self::ISSUED, Release);
    }

    pub fn end(&self, now_ns: u64, outcome: Outcome) {
        self.ended_ns.store(now_ns, Relaxed);
        self.settle(outcome);
    }

    /// A response has come. It counts as `ok` until [`Self::settle`] says what its bytes were.
    pub fn end_uncompared(&self, now_ns: u64) {
        self.ended_ns.store(now_ns, Relaxed);
        self.state.store(Self::UNCOMPARED, Release);
    }

    pub fn settle(&self, outcome: Outcome) {
        self.state.store(Self::ENDED + outcome as u32, Release);
    }

    pub fn is_uncompared(&self) -> bool {
        self.state.load(Acquire) == Self::UNCOMPARED
    }

    /// The record as it stands: a call that has not ended is `hung`.
    pub fn read(&self) -> CallRecord {
        let state = self.state.load(Acquire);
        CallRecord {
            issued_ns: (state != Self::WAITING).then(|| self.issued_ns.load(Relaxed)),
            ended_ns: (state >= Self::UNCOMPARED).then(|| self.ended_ns.load(Relaxed)),
            outcome: match state {
                Self::WAITING | Self::ISSUED => Outcome::Hung,
                Self::UNCOMPARED => Outcome::Ok,
                ended => Outcome::ALL[(ended - Self::ENDED) as usize],
            },
        }
    }
}

/// What is known of the bytes that a handler was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    /// They are in a [`RequestCopy`], for the lab to compare.
    Copied,
    /// The host's own checker has them. If it is killed first, they count as intact.
    Uncompared,
    Intact,
    Wrong,
}

impl Integrity {
    const ALL: [Self; 4] = [Self::Copied, Self::Uncompared, Self::Intact, Self::Wrong];

    pub fn of(intact: bool) -> Self {
        if intact { Self::Intact } else { Self::Wrong }
    }
}

/// One start of a handler.
#[derive(FromBytes)]
pub struct ExecutionSlot {
    at_ns: AtomicU64,
    row: AtomicU64,
    incarnation: AtomicU32,
    /// 0 while absent, then 1 plus the integrity.
    state: AtomicU32,
}

impl ExecutionSlot {
    pub fn write(&self, row: usize, incarnation: u32, at_ns: u64, integrity: Integrity) {
        self.at_ns.store(at_ns, Relaxed);
        self.row.store(row as u64, Relaxed);
        self.incarnation.store(incarnation, Relaxed);
        self.settle(integrity);
    }

    pub fn settle(&self, integrity: Integrity) {
        self.state.store(1 + integrity as u32, Release);
    }

    pub fn integrity(&self) -> Option<Integrity> {
        self.state.load(Acquire).checked_sub(1).map(|state| Integrity::ALL[state as usize])
    }

    pub fn row(&self) -> usize {
        self.row.load(Relaxed) as usize
    }

    pub fn read(&self, host: Host) -> Option<Execution> {
        let intact = self.integrity()? != Integrity::Wrong;
        let (incarnation, at_ns) = (self.incarnation.load(Relaxed), self.at_ns.load(Relaxed));
        Some(Execution { row: self.row(), host, incarnation, at_ns, intact })
    }
}

/// The bytes of a short request, on their way from a host's express lane to the lab's checker.
pub type RequestCopy = Parcel<{ Row::SHORT_BYTES as usize / 8 }>;

/// A few bytes for another process.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub struct Parcel<const WORDS: usize> {
    length: AtomicU64,
    words: [AtomicU64; WORDS],
}

impl<const WORDS: usize> Parcel<WORDS> {
    pub const BYTES: usize = 8 * WORDS;

    pub fn write(&self, bytes: &[u8]) {
        assert!(bytes.len() <= Self::BYTES);
        self.length.store(bytes.len() as u64, Relaxed);
        let (whole, rest) = bytes.as_chunks();
        let mut last = [0; 8];
        last[..rest.len()].copy_from_slice(rest);
        for (word, &chunk) in self.words.iter().zip(whole.iter().chain([&last])) {
            word.store(u64::from_ne_bytes(chunk), Relaxed);
        }
    }

    pub fn read(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.read_into(&mut bytes);
        bytes
    }

    pub fn read_into(&self, bytes: &mut Vec<u8>) {
        let length = self.length.load(Relaxed) as usize;
        bytes.clear();
        bytes.extend(
            self.words[..length.div_ceil(8)].iter().flat_map(|word| word.load(Relaxed).to_ne_bytes()),
        );
        bytes.truncate(length);
    }
}
