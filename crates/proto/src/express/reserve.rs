//! Memory in which any partition of an endpoint may save the short answers that exceed a session's share (rule O7).
//!
//! A caller's calls all come to one partition, whose limit is a small part of the endpoint's. An answer cannot be refused as a
//! request can, since its handler has run. What must stay true: an answer counts here until its last byte is dropped.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// Counts the answers that an endpoint saves beyond its partitions' limits. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct Reserve(Arc<AtomicUsize>);

/// What one partition has taken of a [`Reserve`].
#[derive(Default)]
pub(super) struct Loans {
    reserve: Reserve,
    bytes: AtomicUsize,
}

/// An answer that is counted.
struct Loan {
    loans: Arc<Loans>,
    answer: Bytes,
}

impl Loans {
    pub fn new(reserve: Reserve) -> Arc<Self> {
        Arc::new(Self { reserve, bytes: 0.into() })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The same `answer`, counted until it is dropped, if the whole reserve then holds no more than `limit`.
    pub fn take(self: &Arc<Self>, answer: &Bytes, limit: usize) -> Option<Bytes> {
        let add = |held| Some(held + answer.len()).filter(|&held| held <= limit);
        self.reserve.0.fetch_update(Relaxed, Relaxed, add).ok()?;
        self.bytes.fetch_add(answer.len(), Relaxed);
        Some(Bytes::from_owner(Loan { loans: self.clone(), answer: answer.clone() }))
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.loans.bytes.fetch_sub(self.answer.len(), Relaxed);
        self.loans.reserve.0.fetch_sub(self.answer.len(), Relaxed);
    }
}
