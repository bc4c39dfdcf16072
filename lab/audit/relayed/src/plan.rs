//! What a call carries and what its handler does, all drawn from its number.
//!
//! The number travels as the method, so that even an empty request can be told from every other.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use lanebreak::Bytes;

pub const MB: usize = 1_000_000;
const POOL_BYTES: usize = 50 * MB;

pub static POOL: LazyLock<Bytes> = LazyLock::new(|| {
    let mut bytes = vec![0; POOL_BYTES];
    Rng::with_seed(crate::setting("SEED")).fill(&mut bytes);
    bytes.into()
});

/// The low two bits of a call's number.
#[derive(Clone, Copy)]
pub enum Class {
    Any,
    Short,
    Shard,
}

pub struct Plan {
    pub request: Bytes,
    pub response: Bytes,
    /// `answer`, `fail`, `panic`, or `hang` past the deadline unless told to stop.
    pub behaviour: &'static str,
    pub service: Duration,
}

impl Plan {
    pub fn of(id: u64) -> Self {
        let rng = &mut Rng::with_seed(id.rotate_left(29) ^ *SEED);
        let (request, response, behaviour, service_ms) = match (id & 3, rng.u8(..100)) {
            (class, _) if class == Class::Short as u64 => (rng.usize(..2048), rng.usize(..2048), "answer", 0),
            (class, _) if class == Class::Shard as u64 => (32 * MB, 8, "answer", 0),
            (_, 0..2) => (length(rng), 0, "fail", 0),
            (_, 2) => (length(rng), 0, "panic", 0),
            (_, 3) if rng.u8(..4) == 0 => (length(rng), 0, "hang", 3_000),
            (_, 4..7) => (length(rng), length(rng), "answer", rng.u64(1..200)),
            _ => (length(rng), length(rng), "answer", 0),
        };
        let service = Duration::from_millis(service_ms);
        Self { request: payload(rng, request), response: payload(rng, response), behaviour, service }
    }
}

static SEED: LazyLock<u64> = LazyLock::new(|| crate::setting("SEED"));

/// A number that no other process of the run uses.
pub fn next_id(class: Class) -> u64 {
    static NEXT: LazyLock<AtomicU64> = LazyLock::new(|| (crate::setting::<u64>("PROCESS") << 32).into());
    NEXT.fetch_add(4, Relaxed) + class as u64
}

pub fn payload(rng: &mut Rng, length: usize) -> Bytes {
    POOL.slice(rng.usize(..=POOL_BYTES - length)..).slice(..length)
}

fn length(rng: &mut Rng) -> usize {
    match rng.u32(..4000) {
        0 => rng.usize(8 * MB..40 * MB),
        1..20 => rng.usize(..MB),
        20..200 => rng.usize(..40_000),
        200..400 => rng.usize(8190..8195),
        400..600 => rng.usize(..2),
        _ => rng.usize(..2048),
    }
}
