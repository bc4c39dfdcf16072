//! What can be made to go wrong at a host's port. The same seed and the same packets give the same fates.

use std::ops::RangeInclusive;

/// How long a reordered packet is held while others pass it: up to several round trips.
const REORDER_DELAY_NS: RangeInclusive<u64> = 20_000..=200_000;

/// One way to harm a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The port passes nothing. Its chance is 100 percent or 0.
    Isolate,
    /// The packet vanishes.
    Loss,
    /// The packet arrives twice.
    Duplicate,
    /// The packet arrives 20 to 200 us late.
    Reorder,
    /// One bit of the payload is flipped.
    Corrupt,
}

impl Fault {
    /// Every fault.
    pub const ALL: [Self; 5] = [Self::Isolate, Self::Loss, Self::Duplicate, Self::Reorder, Self::Corrupt];
}

/// The faults in force at one port. Each strikes independently of the others.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    percent: [f64; Fault::ALL.len()],
}

/// A random delay that keeps packets in order, for one direction of one port.
#[derive(Clone, Copy, Debug, Default)]
pub struct Jitter {
    most_ns: u64,
    /// Just after the last packet that was delayed.
    clear_ns: u64,
}

/// The seeded chance that decides which packets are hit.
#[derive(Clone, Debug)]
pub struct Dice(fastrand::Rng);

/// What becomes of one packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Dropped, because the port is cut off.
    Isolated,
    /// Dropped by chance.
    Lost,
    /// Passed on.
    Passed {
        /// Whether it is passed on twice.
        duplicated: bool,
        /// How long it is held first: 0 unless it is reordered.
        delay_ns: u64,
        /// The damage to its payload.
        flip: Option<BitFlip>,
    },
}

/// One bit to flip, in a payload of any length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitFlip(u32);

impl Faults {
    /// Makes `fault` hit `percent` of the packets. 0 ends it.
    pub fn set(&mut self, fault: Fault, percent: f64) {
        self.percent[fault as usize] = percent;
    }

    /// Decides the fate of the next packet. A port without faults leaves the dice untouched.
    pub fn judge(&self, dice: &mut Dice) -> Fate {
        if self.hits(Fault::Isolate, dice) {
            return Fate::Isolated;
        }
        if self.hits(Fault::Loss, dice) {
            return Fate::Lost;
        }
        Fate::Passed {
            duplicated: self.hits(Fault::Duplicate, dice),
            delay_ns: if self.hits(Fault::Reorder, dice) { dice.0.u64(REORDER_DELAY_NS) } else { 0 },
            flip: self.hits(Fault::Corrupt, dice).then(|| BitFlip(dice.0.u32(..))),
        }
    }

    fn hits(&self, fault: Fault, dice: &mut Dice) -> bool {
        let percent = self.percent[fault as usize];
        percent > 0.0 && dice.0.f64() * 100.0 < percent
    }
}

impl Jitter {
    /// Adds from 0 to `most_ns` from now on. 0 ends it.
    pub fn set(&mut self, most_ns: u64) {
        self.most_ns = most_ns;
    }

    /// How long to hold the next packet, which left the port at `at_ns`: its own draw, or until a nanosecond after
    /// the packet before it if that is longer. A port without jitter leaves the dice untouched.
    pub fn delay_ns(&mut self, at_ns: u64, dice: &mut Dice) -> u64 {
        let drawn_ns = if self.most_ns > 0 { dice.0.u64(..=self.most_ns) } else { 0 };
        let delay_ns = drawn_ns.max(self.clear_ns.saturating_sub(at_ns));
        if delay_ns > 0 {
            self.clear_ns = at_ns + delay_ns + 1;
        }
        delay_ns
    }
}

impl Dice {
    /// Dice that roll the same for the same seed.
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }
}

impl BitFlip {
    /// Flips the bit. Doing so twice restores the payload.
    pub fn apply(self, payload: &mut [u8]) {
        if let Some(byte) = (self.0 as usize >> 3).checked_rem(payload.len()) {
            payload[byte] ^= 1 << (self.0 & 7);
        }
    }
}
