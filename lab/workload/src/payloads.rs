//! The bytes that calls carry. Each message is a slice of one random pool, starting one byte after the
//! message before it. So every payload differs, none is ever built, and the short ones of any moment share a
//! few cache lines. Many processes can share the pool by mapping one file.

use std::ops::Range;

use bytes::Bytes;

use crate::Row;

/// The request and the response of every row of a trace.
#[derive(Clone, Debug)]
pub struct Payloads {
    pool: Bytes,
}

impl Payloads {
    /// How long the pool for `trace` must be.
    pub fn pool_bytes(trace: &[Row]) -> usize {
        2 * trace.len() + trace.iter().map(Row::size).max().unwrap_or(0) as usize
    }

    /// Fills a pool with the bytes that `seed` stands for.
    pub fn fill(pool: &mut [u8], seed: u64) {
        fastrand::Rng::with_seed(seed).fill(pool);
    }

    /// Takes payloads from `pool`, which was sized by [`Self::pool_bytes`] and filled by [`Self::fill`].
    pub fn new(pool: Bytes) -> Self {
        Self { pool }
    }

    /// Makes a pool in this process's own memory.
    pub fn generate(trace: &[Row], seed: u64) -> Self {
        let mut pool = vec![0; Self::pool_bytes(trace)];
        Self::fill(&mut pool, seed);
        Self::new(pool.into())
    }

    /// The request of `row`, which is row `number` of the trace.
    pub fn request(&self, number: usize, row: &Row) -> Bytes {
        self.pool.slice(request_range(number, row))
    }

    /// The response of `row`, which is row `number` of the trace.
    pub fn response(&self, number: usize, row: &Row) -> Bytes {
        self.pool.slice(response_range(number, row))
    }

    /// Whether `bytes` is that row's request, in every byte.
    pub fn is_request(&self, number: usize, row: &Row, bytes: &[u8]) -> bool {
        self.pool[request_range(number, row)] == *bytes
    }

    /// Whether `bytes` is that row's response, in every byte.
    pub fn is_response(&self, number: usize, row: &Row, bytes: &[u8]) -> bool {
        self.pool[response_range(number, row)] == *bytes
    }
}

fn request_range(number: usize, row: &Row) -> Range<usize> {
    2 * number..2 * number + row.request_bytes as usize
}

fn response_range(number: usize, row: &Row) -> Range<usize> {
    2 * number + 1..2 * number + 1 + row.response_bytes as usize
}
