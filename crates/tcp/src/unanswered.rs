//! Which servers' bulk ports have been sent to, again and again, and have sent nothing back.
//!
//! A message that is under way has a grant and a chunk about every 50 ms, whatever the load. This table has no lock and a fixed
//! size. Ports that share a slot take turns at it, and a mistake costs only an echo.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::Time;
use rustc_hash::FxBuildHasher;

const SLOTS: usize = 256;
/// Sends count as one unless they are so far apart.
const APART_MS: u32 = 40;
/// A message's last packet needs no answer, nor has the next message's first had one yet. So two sends mean nothing.
const SILENT_AFTER: u64 = 4;
/// Another port may take a slot after so long without a send.
const LAPSES_MS: u32 = 500;

/// A slot is 0, or `name:28 sends:4 latest_ms:32`, in bits.
pub struct Unanswered([AtomicU64; SLOTS]);

impl Default for Unanswered {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; SLOTS])
    }
}

impl Unanswered {
    /// Returns whether the port now counts as silent. If so, the count starts again.
    pub fn on_sent(&self, now: Time, to: SocketAddr) -> bool {
        let ((slot, name), now_ms) = (self.slot_of(to), (now - Time(0)).as_millis() as u32);
        let word = slot.load(Relaxed);
        // Another thread's reading of the clock may be a little later than ours.
        let since_ms = (now_ms.wrapping_sub(word as u32) as i32).unsigned_abs();
        let sends = match word >> 36 {
            holder if holder == name && since_ms >= APART_MS => (word >> 32 & 0xf) + 1,
            holder if holder == 0 || since_ms >= LAPSES_MS => 1,
            _ => return false,
        };
        slot.store(
            if sends == SILENT_AFTER { 0 } else { name << 36 | sends << 32 | u64::from(now_ms) },
            Relaxed,
        );
        sends == SILENT_AFTER
    }

    pub fn on_heard(&self, from: SocketAddr) {
        let (slot, name) = self.slot_of(from);
        if slot.load(Relaxed) >> 36 == name {
            slot.store(0, Relaxed);
        }
    }

    fn slot_of(&self, address: SocketAddr) -> (&AtomicU64, u64) {
        let hash = FxBuildHasher.hash_one(address);
        (&self.0[hash as usize % SLOTS], hash >> 36 | 1)
    }
}

#[cfg(test)]
#[path = "unanswered_tests.rs"]
mod tests;
