//! Services that tonic generated, untouched, and a server for them that records what it sees.

mod witness;

use std::time::{Duration, Instant};

pub use self::generated::*;
pub use self::witness::{Ending, Record, Witness};

#[allow(missing_docs, reason = "proto/testbed.proto documents it")]
mod generated {
    tonic::include_proto!("testbed");
}

impl Note {
    /// A note whose bytes differ from those of every other.
    pub fn new(call: u64, number: u64, length: usize) -> Self {
        let seed = call.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ number.wrapping_mul(0xc2b2_ae3d_27d4_eb4f);
        let byte = |place: usize| ((seed ^ place as u64).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 56) as u8;
        Self { call, number, payload: (0..length).map(byte).collect(), delay_ms: 0 }
    }

    /// The same note, to be answered after a while.
    pub fn delayed(self, delay_ms: u64) -> Self {
        Self { delay_ms, ..self }
    }

    /// Whether this is, byte for byte, that note of that call.
    pub fn is(&self, call: u64, number: u64) -> bool {
        *self == Self::new(call, number, self.payload.len()).delayed(self.delay_ms)
    }
}

/// Waits for something that another task or process is about to do.
pub async fn eventually(what: &str, mut happened: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !happened().await {
        assert!(began.elapsed() < Duration::from_secs(10), "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/grpc.md")]
struct Guide;
