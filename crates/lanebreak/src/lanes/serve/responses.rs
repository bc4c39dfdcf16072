//! The short responses that handlers have given to the thread which read their requests. The next pass takes them all.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, PoisonError};

use lanebreak_proto::Response;

#[derive(Default)]
pub(crate) struct Responses {
    list: Mutex<Vec<Response>>,
    has_any: AtomicBool,
}

impl Responses {
    pub fn is_empty(&self) -> bool {
        !self.has_any.load(SeqCst)
    }

    #[inline]
    pub fn push(&self, response: Response) {
        let mut list = self.list.lock().unwrap_or_else(PoisonError::into_inner);
        if list.is_empty() {
            self.has_any.store(true, SeqCst);
        }
        list.push(response);
    }

    /// Moves the responses into `empty` by swapping the two lists, so that nothing is allocated.
    pub fn take(&self, empty: &mut Vec<Response>) {
        if !self.is_empty() {
            let mut list = self.list.lock().unwrap_or_else(PoisonError::into_inner);
            self.has_any.store(false, SeqCst);
            std::mem::swap(&mut *list, empty);
        }
    }
}
